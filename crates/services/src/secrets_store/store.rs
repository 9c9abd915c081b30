//! One store's object. It has its values sealed, and never opens them.

use std::{collections::HashSet, convert::Infallible};

use bytes::Bytes;
use leasehold_model::Kind;
use leasehold_native::{Call, Object, Result, Turn};
use rusqlite::{Row, params};
use serde::{Deserialize, Serialize};

use crate::table::{Content, Entry};

const MOST_SECRETS: usize = 1000;
const FACTS: &str = "id, name, scopes, comment, created_ms, modified_ms";
/// A secret's id or name. The id wins, should another secret have it for a name.
const WANTED: &str = "rowid = (SELECT rowid FROM secrets WHERE ?1 IN (id, name) ORDER BY id != ?1)";

pub struct Store;

impl Object for Store {
    // `sealed` comes last, so that a list never reads it.
    const SCHEMA: &'static [&'static str] = &["
        CREATE TABLE secrets (id TEXT NOT NULL UNIQUE, name TEXT NOT NULL UNIQUE, scopes TEXT NOT NULL,
                              comment TEXT NOT NULL, created_ms INTEGER NOT NULL,
                              modified_ms INTEGER NOT NULL, sealed BLOB NOT NULL);
    "];

    type Job = Infallible;

    fn kinds() -> Vec<Kind> {
        vec![super::STORES.kind]
    }

    fn open(_: &Turn) -> Result<Self> {
        Ok(Self)
    }

    fn advance(&mut self, _: &Turn, _: &mut Vec<Infallible>) -> Result<Option<u64>> {
        Ok(None)
    }
}

/// All of a secret but its value.
#[derive(Serialize, Deserialize)]
pub struct Facts {
    pub id: String,
    pub name: String,
    /// With commas between them.
    pub scopes: String,
    pub comment: String,
    pub created_ms: u64,
    pub modified_ms: u64,
}

fn facts(row: &Row) -> Result<Facts> {
    let (id, name, scopes, comment, created_ms, modified_ms) = row.try_into()?;
    Ok(Facts { id, name, scopes, comment, created_ms, modified_ms })
}

/// The secret with this name, in the cache's form: its scopes are the head, and its sealed value is the content.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Read(pub String);

impl Call for Read {
    type Object = Store;
    type Reply = Option<Entry>;
    const NAME: &'static str = "secrets.read";
    const REPEATABLE: bool = true;

    fn run(self, _: &mut Store, turn: &Turn) -> Result<Option<Entry>> {
        turn.row("SELECT scopes, sealed FROM secrets WHERE name = ?", [self.0], |row| {
            let (scopes, sealed): (String, Vec<u8>) = row.try_into()?;
            Ok(Entry {
                head: scopes.into(),
                expires_ms: None,
                ttl_ms: None,
                content: Content::Inline(sealed.into()),
            })
        })
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub enum List {
    All,
    One(String),
}

impl Call for List {
    type Object = Store;
    type Reply = Vec<Facts>;
    const NAME: &'static str = "secrets.list";
    const REPEATABLE: bool = true;

    fn run(self, _: &mut Store, turn: &Turn) -> Result<Vec<Facts>> {
        match self {
            Self::All => turn.rows(&format!("SELECT {FACTS} FROM secrets ORDER BY name"), [], facts),
            Self::One(secret) => {
                turn.rows(&format!("SELECT {FACTS} FROM secrets WHERE {WANTED}"), [secret], facts)
            }
        }
    }
}

/// What a new secret has beside its value.
#[derive(Clone, Serialize, Deserialize)]
pub struct Label {
    pub name: String,
    pub scopes: String,
    pub comment: String,
}

/// Each is made whole or not at all. The reply has the secrets that it touched.
#[derive(Clone, Serialize, Deserialize)]
pub enum Change {
    Create(Vec<(Label, Bytes)>),
    Duplicate { secret: String, label: Label },
    Update { secret: String, scopes: Option<String>, comment: Option<String>, sealed: Option<Bytes> },
    Delete { secret: String },
}

#[derive(Debug, Serialize, Deserialize, thiserror::Error)]
pub enum Refusal {
    #[error("this store has no secret {0:?}")]
    Missing(String),
    #[error("a secret named {0:?} already exists")]
    Taken(String),
    #[error("a store may have {MOST_SECRETS} secrets")]
    Full,
}

type Changed = std::result::Result<Vec<Facts>, Refusal>;

impl Call for Change {
    type Object = Store;
    type Reply = Changed;
    const NAME: &'static str = "secrets.change";

    fn weight(&self) -> usize {
        match self {
            Self::Create(secrets) => secrets.iter().map(|(_, sealed)| sealed.len()).sum(),
            Self::Update { sealed: Some(sealed), .. } => sealed.len(),
            _ => 0,
        }
    }

    fn run(self, _: &mut Store, turn: &Turn) -> Result<Changed> {
        let (touched, secret) = match self {
            Self::Create(secrets) => return create(turn, &secrets),
            Self::Duplicate { secret, label } => {
                match turn
                    .value::<Vec<u8>>(&format!("SELECT sealed FROM secrets WHERE {WANTED}"), [&secret])?
                {
                    Some(sealed) => return create(turn, &[(label, sealed.into())]),
                    None => (Vec::new(), secret),
                }
            }
            Self::Update { secret, scopes, comment, sealed } => {
                let sql = format!(
                    "UPDATE secrets SET scopes = ifnull(?2, scopes), comment = ifnull(?3, comment),
                     sealed = ifnull(?4, sealed), modified_ms = ?5 WHERE {WANTED} RETURNING {FACTS}"
                );
                (
                    turn.rows(&sql, params![secret, scopes, comment, sealed.as_deref(), turn.now_ms], facts)?,
                    secret,
                )
            }
            Self::Delete { secret } => {
                let sql = format!("DELETE FROM secrets WHERE {WANTED} RETURNING {FACTS}");
                (turn.rows(&sql, [&secret], facts)?, secret)
            }
        };
        Ok(if touched.is_empty() { Err(Refusal::Missing(secret)) } else { Ok(touched) })
    }
}

fn create(turn: &Turn, secrets: &[(Label, Bytes)]) -> Result<Changed> {
    let mut names =
        HashSet::<String>::from_iter(turn.rows("SELECT name FROM secrets", [], |row| row.get(0))?);
    if let Some((label, _)) = secrets.iter().find(|(label, _)| !names.insert(label.name.clone())) {
        return Ok(Err(Refusal::Taken(label.name.clone())));
    }
    if names.len() > MOST_SECRETS {
        return Ok(Err(Refusal::Full));
    }
    let sql = format!("INSERT INTO secrets VALUES (?1, ?2, ?3, ?4, ?5, ?5, ?6) RETURNING {FACTS}");
    let mut created = Vec::new();
    for (Label { name, scopes, comment }, sealed) in secrets {
        let id = hex::encode(turn.env.random_bytes::<16>());
        created.extend(turn.rows(
            &sql,
            params![id, name, scopes, comment, turn.now_ms, &sealed[..]],
            facts,
        )?);
    }
    Ok(Ok(created))
}
