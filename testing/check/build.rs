fn main() {
    // `include_dir!` doesn't tell Cargo what it read.
    println!("cargo::rerun-if-changed=../../examples/tickets/src");
    println!("cargo::rerun-if-changed=../../examples/tickets/big-sale/src");
}
