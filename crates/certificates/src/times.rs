//! This crate's times.

use std::time::Duration;

/// A renewal by certbot, or a new host, is noticed about as soon as a person looks.
pub const LOOK_EVERY: Duration = Duration::from_secs(1);
/// Alerts wait for minutes anyway.
pub const COUNT_TROUBLES_EVERY: Duration = Duration::from_secs(60);
/// Only a node that missed the news needs a listing, and each costs a request for every thousand hosts.
pub const LIST_EVERY: Duration = Duration::from_secs(600);
/// A dead node must not hold an order up.
pub const NEWS_PATIENCE: Duration = Duration::from_secs(3);
/// Let's Encrypt takes seconds. A challenge is answered for this long too.
pub const ORDER_PATIENCE: Duration = Duration::from_secs(120);
/// Each pause is four times the last, which keeps within Let's Encrypt's five failures an hour for a host.
pub const FIRST_PAUSE: Duration = Duration::from_secs(60);
/// For a host with a certificate in date, which may have only days left.
pub const LONGEST_PAUSE_IN_RENEWAL: Duration = Duration::from_secs(3600);
/// Hosts whose DNS never comes here must not use up the account's orders.
pub const LONGEST_PAUSE: Duration = Duration::from_secs(86_400);
/// certbot renews with 30 days left, so by this time it has failed.
pub const RUNNING_OUT: Duration = Duration::from_secs(14 * 86_400);
