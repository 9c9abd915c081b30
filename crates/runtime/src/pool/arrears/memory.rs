//! How many requests may be at work in one process, going by its memory.
//!
//! Only a process with the larger heap is bounded so. journal/work-behind-answers.md has the reasons.

/// So many may be at work in a process whose memory is full of something else.
const LEAST_WORKING: f32 = 64.0;
/// So many more may be at each report that finds memory again.
const EASING: f32 = 8.0;

#[derive(Default)]
pub(super) struct Room {
    most_working: f32,
    pub bound: Option<f32>,
}

impl Room {
    pub fn hear(&mut self, working: f32, is_short: bool) {
        self.most_working = self.most_working.max(working);
        self.bound = match is_short {
            true => self.bound.or(Some(self.most_working.max(LEAST_WORKING))),
            // If it were lifted at once, all who wait would rush in.
            false => self.bound.map(|bound| bound.max(working + EASING)),
        };
    }
}
