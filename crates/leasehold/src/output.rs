//! Replaces the standard printing macros throughout this crate. Those panic when the reader has
//! gone, as in `leasehold status | head`. With these a command finishes its work, and ends with the
//! status that it would have had.

use std::{
    fmt::Arguments,
    io::{ErrorKind, Write, stderr, stdout},
};

macro_rules! println {
    () => { println!("") };
    ($($text:tt)*) => { $crate::output::print(format_args!("{}\n", format_args!($($text)*))) };
}

macro_rules! eprintln {
    () => { eprintln!("") };
    ($($text:tt)*) => { $crate::output::report(format_args!("{}\n", format_args!($($text)*))) };
}

/// Any other failure, such as a full disk, loses output that someone wants, and ends the command.
pub fn print(text: Arguments<'_>) {
    if let Err(error) = stdout().write_fmt(text)
        && error.kind() != ErrorKind::BrokenPipe
    {
        eprintln!("error: cannot write the output: {error}");
        std::process::exit(1);
    }
}

pub fn report(text: Arguments<'_>) {
    // There is nowhere left to say that this failed.
    let _ = stderr().write_fmt(text);
}
