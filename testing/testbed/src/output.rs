//! What a command printed, and whether it succeeded.

use std::process::Output;

/// Both of its streams.
pub fn printed(output: &Output) -> String {
    String::from_utf8_lossy(&[&output.stdout[..], &output.stderr].concat()).into_owned()
}

/// It must exit with 0 and say this. Returns its standard output.
#[track_caller]
pub fn succeeds(output: Output, saying: &str) -> String {
    assert!(output.status.success() && printed(&output).contains(saying), "{}", printed(&output));
    String::from_utf8(output.stdout).expect("output in UTF-8")
}

/// It must exit with 1 and say this.
#[track_caller]
pub fn fails(output: Output, saying: &str) {
    assert!(output.status.code() == Some(1) && printed(&output).contains(saying), "{}", printed(&output));
}
