//! A client's prepared statement. Postgres fixes its parameters' types and its columns when it is first prepared, and drivers rely on that.

use std::io;

use bytes::{Buf, BytesMut};
use leasehold_model::Share;
use xxhash_rust::xxh3::Xxh3Default;

use super::put;
use crate::hyperdrive::{link::malformed, sql};

/// Types below this have the same number in every database.
const FIRST_OWN_TYPE: u32 = 10_000;

pub struct Statement {
    /// The start of its `Parse`: the name and the text.
    text: Box<[u8]>,
    /// The rest: a count, and as many types. The server's take the place of the client's, which may leave them open.
    parameters: Box<[u8]>,
    /// A hash of the columns that it first had.
    columns: Option<u128>,
    has_own_types: bool,
    /// It knows types by the numbers that another database has for them.
    pub is_foreign: bool,
    shares: Vec<Share>,
}

fn string<'a>(bytes: &mut &'a [u8]) -> io::Result<&'a [u8]> {
    let end = bytes.iter().position(|byte| *byte == 0);
    end.and_then(|end| bytes.split_off(..=end)).ok_or_else(malformed)
}

impl Statement {
    pub fn new(parse: &[u8], share: Share) -> io::Result<Self> {
        let mut rest = parse;
        let length = string(&mut rest)?.len() + string(&mut rest)?.len();
        Ok(Self {
            text: parse[..length].into(),
            parameters: rest.into(),
            columns: None,
            has_own_types: false,
            is_foreign: false,
            shares: vec![share],
        })
    }

    pub fn put_parse(&self, to: &mut BytesMut) {
        put(to, b'P', &[&*self.text, &self.parameters].concat());
    }

    pub fn may_end_transaction(&self) -> bool {
        self.text.split(|byte| *byte == 0).nth(1).is_none_or(sql::may_end_transaction)
    }

    pub fn may_chain(&self) -> bool {
        sql::may_chain(&self.text)
    }

    pub fn leave_database(&mut self) {
        self.is_foreign |= self.has_own_types;
    }

    /// Takes a `ParameterDescription`.
    pub fn learn_parameters(
        &mut self,
        body: &[u8],
        take: impl FnOnce(usize) -> io::Result<Share>,
    ) -> io::Result<()> {
        if self.columns.is_none() {
            if body.len() > self.parameters.len() {
                self.shares.push(take(body.len() - self.parameters.len())?);
            }
            let (types, _) = body.get(2..).ok_or_else(malformed)?.as_chunks();
            self.has_own_types = types.iter().any(|it| u32::from_be_bytes(*it) >= FIRST_OWN_TYPE);
            self.parameters = body.into();
        }
        Ok(())
    }

    /// Takes a `RowDescription` or a `NoData`, and says whether the names and types are those that came first, or need not be.
    pub fn has_columns(&mut self, body: &[u8]) -> io::Result<bool> {
        let (mut hash, mut rest) = (Xxh3Default::new(), body.get(2..).unwrap_or_default());
        while !rest.is_empty() {
            hash.update(string(&mut rest)?);
            // Between the column's source and its format: its type, with that one's size and modifier.
            let mut r#type = &rest.split_off(..18).ok_or_else(malformed)?[6..16];
            hash.update(r#type);
            self.has_own_types |= r#type.get_u32() >= FIRST_OWN_TYPE;
        }
        let is_same = *self.columns.get_or_insert(hash.digest128()) == hash.digest128();
        Ok(is_same || self.text.split(|byte| *byte == 0).nth(1).is_some_and(sql::borrows_columns))
    }
}
