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
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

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
    /// Postgres's for cancelling a query, or MySQL's challenge for logging in again.
    pub key: Bytes,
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
    pub origin: Origin,
    /// Borrowers wait here, in order.
    loans: Arc<Semaphore>,
    /// The longest idle is first.
    idle: Mutex<VecDeque<(Terms, Connection, Instant)>>,
}

/// Dropping it cuts the connection.
pub struct Loan {
    pub connection: Connection,
    pub pool: Arc<Pool>,
    terms: Terms,
    _place: OwnedSemaphorePermit,
}

impl Pool {
    pub fn new(origin: Origin) -> Self {
        Self {
            loans: Semaphore::new(origin.config.connections.into()).into(),
            origin,
            idle: Mutex::default(),
        }
    }

    pub async fn borrow(self: Arc<Self>, terms: &Terms) -> io::Result<Loan> {
        let mut cause = String::new();
        let borrow = async {
            loop {
                let place = self.loans.clone().acquire_owned().await.expect("it is never closed");
                match self.reuse_or_connect(terms).await {
                    Ok(connection) => {
                        return Ok(Loan {
                            connection,
                            pool: self.clone(),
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
            let (time, most) = (times::BORROW, self.origin.config.connections);
            Err(io::Error::other(format!("none of the {most} connections could be had in {time:?}{cause}")))
        })
    }

    async fn reuse_or_connect(&self, terms: &Terms) -> io::Result<Connection> {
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
        Box::pin(terms.connect(&self.origin)).await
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
        let mut idle = self.pool.idle.lock();
        idle.push_back((self.terms, self.connection, Instant::now()));
        // Under the lock, or it would count twice.
        drop(self._place);
    }

    async fn reset(&mut self) -> io::Result<()> {
        match &self.terms {
            Terms::Postgres(_) => postgres::reset(&mut self.connection.link).await,
            Terms::Mysql(terms) => mysql::reset(&mut self.connection, &self.pool.origin, *terms).await,
        }
    }

    /// Resets the connection and gives it back, or else closes it. Nobody waits for that.
    pub fn end(mut self, may_be_reset: bool) {
        leasehold_tasks::spawn(async move {
            if may_be_reset && matches!(tokio::time::timeout(times::RESET, self.reset()).await, Ok(Ok(()))) {
                self.give_back();
            } else {
                self.connection.link.close().await;
            }
        });
    }
}
