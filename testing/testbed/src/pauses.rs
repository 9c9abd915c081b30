//! Orders a race inside the product, which waits at a `pause_point` for as long as a test holds it.

use std::fs;
use std::path::PathBuf;

use crate::{Launch, Scratch, eventually};

/// The pause points of the processes that are launched with it. None is held at first.
#[derive(Default)]
pub struct Pauses(Scratch);

/// Whoever comes to the point waits there until this is dropped.
#[must_use]
pub struct Hold(PathBuf);

impl Pauses {
    pub fn of(&self, launch: Launch) -> Launch {
        launch.env("LEASEHOLD_PAUSES", self.0.path().display())
    }

    pub fn hold(&self, point: &str) -> Hold {
        self.0.write(point, "");
        Hold(self.0.join(point))
    }
}

impl Hold {
    /// Returns once something waits at the point.
    pub async fn reached(&self) {
        let is_reached = async || (fs::metadata(&self.0).expect("it is held").len() > 0).then_some(());
        eventually(&format!("the pause point {} is reached", self.0.display()), is_reached).await;
    }
}

impl Drop for Hold {
    fn drop(&mut self) {
        _ = fs::remove_file(&self.0);
    }
}
