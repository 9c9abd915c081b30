//! What workerd holds for the bodies and sockets that pass through a process. It isn't the function's
//! own memory, so the watchdog allows for it.

use std::sync::{
    Arc,
    atomic::{AtomicU64, Ordering::Relaxed},
};

/// A body of up to this size fits in what the watchdog allows any request.
pub(crate) const SMALL_BODY_BYTES: u64 = 16 << 10;

/// A body that is passed on to a stub which isn't reading: about 700 KB.
const UPLOAD_BYTES: u64 = 768 << 10;

/// An answer whose reader is slow: about 1.6 MB.
const DOWNLOAD_BYTES: u64 = 2 << 20;

/// zlib's state for both directions of a WebSocket: about 300 KB.
const COMPRESSION_BYTES: u64 = 384 << 10;

#[derive(Clone, Default)]
pub struct Buffers(Arc<Counts>);

#[derive(Default)]
struct Counts {
    bytes: AtomicU64,
    most_bytes: AtomicU64,
}

/// Counts toward its process's [`Buffers`] until it is dropped.
pub struct Allowance {
    buffers: Buffers,
    bytes: u64,
}

/// An answer that a process is sending. It is allowed for once it has proved large, so that a
/// quiet event stream makes no room for code that hoards.
#[derive(Default)]
pub struct Download {
    sent_bytes: u64,
    allowance: Option<Allowance>,
}

impl Buffers {
    /// The most that they have taken at once. The process's allocator keeps that.
    pub(crate) fn most_bytes(&self) -> u64 {
        self.0.most_bytes.load(Relaxed)
    }

    pub(crate) fn for_upload(&self) -> Allowance {
        self.allow(UPLOAD_BYTES)
    }

    /// One of a crowd that stays open. An event stream takes about 100 KB.
    pub(crate) fn for_waiter(&self) -> Allowance {
        self.allow(crate::watchdog::REQUEST_BYTES)
    }

    pub(crate) fn for_compression(&self) -> Allowance {
        self.allow(COMPRESSION_BYTES)
    }

    fn allow(&self, bytes: u64) -> Allowance {
        self.0.most_bytes.fetch_max(self.0.bytes.fetch_add(bytes, Relaxed) + bytes, Relaxed);
        Allowance { buffers: self.clone(), bytes }
    }
}

impl Drop for Allowance {
    fn drop(&mut self) {
        self.buffers.0.bytes.fetch_sub(self.bytes, Relaxed);
    }
}

impl Download {
    pub fn add(&mut self, bytes: usize, buffers: &Buffers) {
        self.sent_bytes += bytes as u64;
        if self.sent_bytes > SMALL_BODY_BYTES {
            self.allowance.get_or_insert_with(|| buffers.allow(DOWNLOAD_BYTES));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_large_answers_count_and_only_those_that_were_sent_at_once() {
        let buffers = Buffers::default();
        let send = |pieces| {
            let mut download = Download::default();
            (0..pieces).for_each(|_| download.add(1 << 10, &buffers));
            download
        };
        let _small = send(16);
        assert_eq!(buffers.most_bytes(), 0);
        drop([send(17), send(1000)]);
        let _later = send(17);
        assert_eq!(buffers.most_bytes(), 2 * DOWNLOAD_BYTES);
    }
}
