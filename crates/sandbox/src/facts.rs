//! What workerd's allocator wants to read about the processors.
//!
//! Without their number it takes a slower path for every allocation. Without the rate of their clock
//! it measures that at each start, by sleeping for 3 ms or, on a busy machine, much longer.

use std::{
    fs::{self, Permissions},
    io,
    os::unix::fs::PermissionsExt,
    path::{Path, PathBuf},
};

pub(super) const PLACE: &str = "/sys/devices/system/cpu";

/// Makes a folder in `dir` to be shown at [`PLACE`].
pub(super) fn write(dir: &Path) -> io::Result<PathBuf> {
    let folder = dir.join("facts");
    fs::create_dir_all(folder.join("cpu0"))?;
    let possible = fs::read_to_string(Path::new(PLACE).join("possible")).ok();
    let rate = clock_khz().map(|rate| format!("{rate}\n"));
    for (name, fact) in [("possible", possible), ("cpu0/tsc_freq_khz", rate)] {
        let Some(fact) = fact else { continue };
        fs::write(folder.join(name), fact)?;
        // Whatever the umask: the sandbox may run as another user.
        for path in folder.join(name).ancestors().take_while(|path| *path != dir) {
            fs::set_permissions(path, Permissions::from_mode(0o755))?;
        }
    }
    Ok(folder)
}

/// The allocator only times its housekeeping by it, so a rough figure will do.
#[cfg(target_arch = "x86_64")]
#[allow(unsafe_code)]
fn clock_khz() -> Option<u128> {
    // SAFETY: every x86-64 processor has the instruction, and it touches no memory.
    let now = || (std::time::Instant::now(), unsafe { std::arch::x86_64::_rdtsc() });
    let (began, cycles) = now();
    std::thread::sleep(std::time::Duration::from_millis(10));
    let (ended, later_cycles) = now();
    Some(u128::from(later_cycles.checked_sub(cycles)?) * 1000 / (ended - began).as_micros())
}

/// Other processors tell their rate themselves.
#[cfg(not(target_arch = "x86_64"))]
fn clock_khz() -> Option<u128> {
    None
}
