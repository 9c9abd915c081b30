//! Deliberately broken variants, which show that the checkers catch what they claim to, and pause points, at which
//! a test orders a race. Both exist only with the `flaws` feature, which no release build has.

#[cfg(feature = "flaws")]
thread_local! {
    static SIMULATED: std::cell::Cell<Option<&'static str>> = const { std::cell::Cell::new(None) };
}

/// Turns one flaw on for the calling thread, on which a whole simulation runs.
#[cfg(feature = "flaws")]
pub fn set_flaw(name: Option<&'static str>) {
    SIMULATED.set(name);
}

/// Whether [`set_flaw`] or `LEASEHOLD_FLAW` asks for the named flaw.
#[cfg(feature = "flaws")]
pub fn flaw(name: &str) -> bool {
    static CHOSEN: std::sync::LazyLock<Option<String>> =
        std::sync::LazyLock::new(|| std::env::var("LEASEHOLD_FLAW").ok());
    SIMULATED.get().or(CHOSEN.as_deref()) == Some(name)
}

#[cfg(not(feature = "flaws"))]
#[inline(always)]
pub const fn flaw(_name: &str) -> bool {
    false
}

/// Waits for as long as a test holds the named point, which it does by a file of that name in the folder
/// `LEASEHOLD_PAUSES`. Otherwise it doesn't even yield, so it changes no simulated run.
#[cfg(feature = "flaws")]
pub async fn pause_point(name: &str) {
    use std::{fs::File, io::Write, path::PathBuf, sync::LazyLock, time::Duration};

    static FOLDER: LazyLock<Option<PathBuf>> =
        LazyLock::new(|| std::env::var_os("LEASEHOLD_PAUSES").map(PathBuf::from));
    let Some(hold) = FOLDER.as_ref().map(|folder| folder.join(name)) else { return };
    // The test sees it grow.
    while File::options().append(true).open(&hold).and_then(|mut file| file.write_all(b".")).is_ok() {
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
}

#[cfg(not(feature = "flaws"))]
#[inline(always)]
pub async fn pause_point(_name: &str) {}
