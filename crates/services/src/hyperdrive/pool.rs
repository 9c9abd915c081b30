//! One config's connections to its database. Those that are lent, idle or closing are never more than its limit.

use std::{
    collections::VecDeque,
    io::{self, ErrorKind},
    sync::Arc,
    time::Instant,
};

use bytes::Bytes;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore};

use tokio_util::task::TaskTracker;

use super::{link::Link, mysql, postgres, settings::Origin, times};

/// The error of a database that has no room for another connection.
pub const FULL: ErrorKind = ErrorKind::QuotaExceeded;

/// What a client asked for as it connected. It is lent only connections that were opened with the same.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub enum Terms {
    Postgres(Vec<(String, String)>),
    Mysql(mysql::Terms),
}

pub struct Connection {
    pub link: Link,
    /// Postgres's settings, as the messages that each new client is sent.
    pub greeting: Bytes,
    /// Postgres's, for cancelling a query.
    pub key: Bytes,
    pub dialect: mysql::Dialect,
    /// The SQL that makes a MySQL connection as good as new after a reset, if any does.
    pub renewal: Option<String>,
}

impl Terms {
    /// For an idle connection. With no farewell, MySQL would log a warning.
    pub async fn disconnect(&self, Connection { mut link, .. }: Connection) {
        match self {
            Self::Postgres(_) => postgres_protocol::message::frontend::terminate(&mut link.output),
            Self::Mysql(_) => link.output.extend_from_slice(&mysql::QUIT),
        }
        link.close().await;
    }

    pub async fn connect(&self, origin: &Origin) -> io::Result<Connection> {
        match self {
            Self::Postgres(parameters) => postgres::log_in(origin, parameters).await,
            Self::Mysql(terms) => mysql::log_in(origin, *terms).await,
        }
    }
}

pub struct Pool {
    origin: Mutex<Arc<Origin>>,
    /// Borrowers wait here, in order.
    loans: Arc<Semaphore>,
    waiting: TaskTracker,
    /// Tells of a borrower that has begun to wait.
    pub wanted: Notify,
    /// The longest idle is first.
    idle: Mutex<VecDeque<(Terms, Connection, Instant)>>,
}

/// Dropping it cuts the connection.
pub struct Loan {
    pub connection: Connection,
    pub pool: Arc<Pool>,
    /// What the connection was opened with.
    pub origin: Arc<Origin>,
    terms: Terms,
    _place: OwnedSemaphorePermit,
}

impl Pool {
    pub fn new(origin: Origin) -> Self {
        Self {
            loans: Semaphore::new(origin.config.connections.into()).into(),
            origin: Mutex::new(origin.into()),
            waiting: TaskTracker::new(),
            wanted: Notify::new(),
            idle: Mutex::default(),
        }
    }

    pub fn origin(&self) -> Arc<Origin> {
        self.origin.lock().clone()
    }

    /// For a config that still names the same server. The connections that are lent go on counting, and are not used again.
    pub fn change(&self, origin: Origin) {
        let (mut idle, limit) = (self.idle.lock(), origin.config.connections);
        let old_limit = std::mem::replace(&mut *self.origin.lock(), origin.into()).config.connections;
        for (terms, connection, _) in idle.drain(..) {
            let place = self.loans.clone().try_acquire_owned();
            leasehold_tasks::spawn(async move { (terms.disconnect(connection).await, drop(place)) });
        }
        self.loans.add_permits(limit.saturating_sub(old_limit).into());
        let fewer = usize::from(old_limit.saturating_sub(limit));
        let lent = self.loans.clone().acquire_many_owned((fewer - self.loans.forget_permits(fewer)) as u32);
        leasehold_tasks::spawn(async move { lent.await.map(OwnedSemaphorePermit::forget) });
    }

    async fn place(&self) -> OwnedSemaphorePermit {
        if let Ok(place) = self.loans.clone().try_acquire_owned() {
            return place;
        }
        let _counted = self.waiting.token();
        self.wanted.notify_waiters();
        self.loans.clone().acquire_owned().await.expect("it is never closed")
    }

    pub fn is_wanted(&self) -> bool {
        !self.waiting.is_empty()
    }

    pub async fn borrow(self: Arc<Self>, terms: &Terms) -> io::Result<Loan> {
        let mut cause = String::new();
        let borrow = async {
            loop {
                let place = self.place().await;
                let origin = self.origin();
                match self.reuse_or_connect(terms, &origin).await {
                    Ok(connection) => {
                        return Ok(Loan {
                            connection,
                            pool: self.clone(),
                            origin,
                            terms: terms.clone(),
                            _place: place,
                        });
                    }
                    // It has other clients, or an earlier keeper has yet to let go.
                    Err(error) if error.kind() == FULL => {
                        cause = format!(" ({error})");
                        self.idle.lock().pop_front_if(|(idle, ..)| idle != terms);
                        leasehold_tasks::spawn(async move {
                            tokio::time::sleep(times::FULL).await;
                            drop(place);
                        });
                    }
                    Err(error) => return Err(error),
                }
            }
        };
        tokio::time::timeout(times::BORROW, borrow).await.unwrap_or_else(|_| {
            let (time, most) = (times::BORROW, self.origin().config.connections);
            Err(io::Error::other(format!("none of the {most} connections could be had in {time:?}{cause}")))
        })
    }

    async fn reuse_or_connect(&self, terms: &Terms, origin: &Origin) -> io::Result<Connection> {
        let in_the_way = {
            let mut idle = self.idle.lock();
            while let Some(at) = idle.iter().rposition(|(idle, ..)| idle == terms) {
                let (_, mut connection, _) = idle.remove(at).expect("it was just found");
                if connection.link.is_quiet() {
                    return Ok(connection);
                }
            }
            let is_full = idle.len() > self.loans.available_permits();
            idle.pop_front_if(|_| is_full)
        };
        if let Some((other, connection, _)) = in_the_way {
            other.disconnect(connection).await;
        }
        // Most loans need none of its kilobytes.
        Box::pin(terms.connect(origin)).await
    }

    /// Closes the idle connections that are old, which they soon are on a node that is not the keeper. Says whether any is left.
    pub fn sweep(&self, is_kept_here: bool) -> bool {
        let mut idle = self.idle.lock();
        while let Some((terms, connection, _)) = idle.pop_front_if(|(.., since)| {
            since.elapsed() > if is_kept_here { times::IDLE } else { times::SWEEP }
        }) {
            leasehold_tasks::spawn(async move { terms.disconnect(connection).await });
        }
        !idle.is_empty()
    }
}

impl Loan {
    /// For a connection that is as it was when it was lent.
    pub fn give_back(self) {
        let pool = self.pool.clone();
        let mut idle = pool.idle.lock();
        if !Arc::ptr_eq(&self.origin, &pool.origin()) {
            return self.close(true);
        }
        idle.push_back((self.terms, self.connection, Instant::now()));
        // Under the lock, or it would count twice.
        drop(self._place);
    }

    /// Nobody waits for that. A farewell must not complete a message that the client left unfinished.
    pub fn close(mut self, with_farewell: bool) {
        leasehold_tasks::spawn(async move {
            if with_farewell {
                self.terms.disconnect(self.connection).await;
            } else {
                self.connection.link.close().await;
            }
            drop((self._place, self.pool));
        });
    }

    /// Resets the connection and gives it back, or else closes it. Nobody waits for that.
    pub fn reset(mut self) {
        leasehold_tasks::spawn(async move {
            let reset = async {
                match self.terms {
                    Terms::Postgres(_) => postgres::reset(&mut self.connection.link).await,
                    Terms::Mysql(_) => mysql::reset(&mut self.connection).await,
                }
            };
            match tokio::time::timeout(times::RESET, reset).await {
                Ok(Ok(())) => self.give_back(),
                failed => {
                    self.close(failed.is_ok_and(|it| it.is_err_and(|it| it.kind() == ErrorKind::Unsupported)))
                }
            }
        });
    }
}
