//! The commits that a process is part-way through, in the order in which they began.
//!
//! Output waits only for those that began before it. A busy process may never be without one.

use std::collections::BTreeSet;

use tokio::sync::watch;

#[derive(Clone, Copy)]
pub struct Ticket(u64);

#[derive(Default)]
pub struct Unfinished {
    open: BTreeSet<u64>,
    issued: u64,
    /// How many tickets, counted from the first, have all finished.
    finished: watch::Sender<u64>,
}

impl Unfinished {
    pub fn begin(&mut self) -> Ticket {
        self.open.insert(self.issued);
        self.issued += 1;
        Ticket(self.issued - 1)
    }

    pub fn finish(&mut self, Ticket(number): Ticket) {
        self.open.remove(&number);
        self.finished.send_replace(self.open.first().copied().unwrap_or(self.issued));
    }

    /// Ends every wait.
    pub fn close(&mut self) {
        self.finished.send_replace(u64::MAX);
    }

    pub fn latest(&self) -> Option<Ticket> {
        self.open.last().copied().map(Ticket)
    }

    /// Resolves once this one and all before it have finished.
    pub fn through(&self, Ticket(number): Ticket) -> impl Future<Output = ()> + use<> {
        let mut finished = self.finished.subscribe();
        async move { _ = finished.wait_for(|count| *count > number).await }
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[test]
    fn a_wait_is_for_earlier_commits_and_no_later_one() {
        let mut unfinished = Unfinished::default();
        let [first, second, _third] = [(); 3].map(|()| unfinished.begin());
        unfinished.finish(second);
        assert!(unfinished.through(second).now_or_never().is_none());
        unfinished.finish(first);
        assert!(unfinished.through(second).now_or_never().is_some());
    }
}
