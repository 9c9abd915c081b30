//! The kernels on which workerd's allocator must do without a cache for each core.
//!
//! Those caches rest on restartable sequences, which Linux 6.19 broke for them. Two threads could then be given the same
//! memory. workerd keeps them off there by itself, but not if its parent has made way for them, as a node must.

use std::fs;

pub fn suits_caches_for_each_core() -> bool {
    let read = |file| fs::read_to_string(file);
    // Ubuntu's own number never shows which fixes it has. Its signature ends with one that does.
    let name = read("/proc/version_signature").or_else(|_| read("/proc/sys/kernel/osrelease"));
    name.is_ok_and(|name| name.split_whitespace().last().is_some_and(is_sound))
}

fn is_sound(release: &str) -> bool {
    let numbers = Vec::from_iter(release.split(['.', '-', '+']).map_while(|it| it.parse::<u32>().ok()));
    match numbers[..] {
        [7, 0, 14..=u32::MAX, ..] => true,
        [6, 19, ..] | [7, 0, ..] => false,
        [7, 1, 0, ..] => !release.split(['.', '-']).any(|it| it.starts_with("rc")),
        _ => true,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_releases_between_the_change_and_its_fixes_are_unsound() {
        assert_eq!(["6.18.9", "7.0.14-arch1", "7.1.0", "7.3.0-rc1"].map(is_sound), [true; 4]);
        assert_eq!(
            ["6.19.12+deb14", "7.0.0-31-generic", "7.0.13", "7.1.0-0.rc2.fc45"].map(is_sound),
            [false; 4]
        );
    }
}
