//! Every duration of this service.

use std::time::Duration;

/// For a turn at the relay, and again for the relay to take a message. A relay only queues it.
pub const RELAY: Duration = Duration::from_secs(60);
/// RFC 5321's least wait for a client's next command. A message's whole text has as long.
pub const SILENCE: Duration = Duration::from_secs(300);
/// Under the 10 minutes after which a mail server gives up and sends the message again.
pub const HANDLER: Duration = Duration::from_secs(300);
/// Cloudflare's time for work that was given to `waitUntil`.
pub const AFTERWORK: Duration = Duration::from_secs(30);
