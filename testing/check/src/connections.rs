//! Bounds the attempts in flight, so that slow functions can't use up the connections of the rest.
//!
//! A function may take a connection only while it holds fewer than are free. So n functions that never
//! answer end up with 1/(n + 1) of the connections each, and as many stay free.

use std::collections::HashMap;

use http::HeaderValue;
use parking_lot::Mutex;

pub struct Connections(Mutex<Counts>);

struct Counts {
    free: usize,
    held: HashMap<HeaderValue, usize>,
}

/// Gives its connection back when dropped.
pub struct Connection<'a>(&'a Connections, HeaderValue);

impl Connections {
    pub fn new(count: usize, hosts: &[HeaderValue]) -> Self {
        Self(Mutex::new(Counts { free: count, held: hosts.iter().map(|host| (host.clone(), 0)).collect() }))
    }

    pub fn take(&self, host: &HeaderValue) -> Option<Connection<'_>> {
        let Counts { free, held } = &mut *self.0.lock();
        let is_alone = held.len() == 1;
        let held = held.get_mut(host).expect("one of the load's hosts");
        if *free <= if is_alone { 0 } else { *held } {
            return None;
        }
        (*free, *held) = (*free - 1, *held + 1);
        Some(Connection(self, host.clone()))
    }
}

impl Drop for Connection<'_> {
    fn drop(&mut self) {
        let mut counts = self.0.0.lock();
        counts.free += 1;
        *counts.held.get_mut(&self.1).expect("a host that took a connection") -= 1;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn functions_that_never_answer_leave_connections_for_the_rest() {
        let hosts = ["a", "b", "c", "quick"].map(HeaderValue::from_static);
        let connections = Connections::new(100, &hosts);
        let stuck: Vec<_> = (0..3000).filter_map(|turn| connections.take(&hosts[turn % 3])).collect();
        assert_eq!(stuck.len(), 75);
        assert!((0..1000).all(|_| connections.take(&hosts[3]).is_some()));
    }

    #[test]
    fn a_lone_function_gets_them_all() {
        let hosts = [HeaderValue::from_static("a")];
        let connections = Connections::new(100, &hosts);
        assert_eq!(std::iter::from_fn(|| connections.take(&hosts[0])).collect::<Vec<_>>().len(), 100);
    }
}
