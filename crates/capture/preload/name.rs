//! What workerd's file names mean.

use std::{
    ffi::{CString, c_int},
    io::Write,
};

use crate::wire::FACET_INDEX;

/// Stands for `metadata.sqlite`, workerd's list of armed alarms. It belongs to no object.
pub const ALARM_LIST: u32 = FACET_INDEX - 1;

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct FileName {
    /// The inode of the namespace's folder, which workerd has open under several descriptors.
    pub folder: u64,
    pub id: [u8; 32],
    pub file: u32,
}

/// A file, and a descriptor of its folder. workerd never closes those.
#[derive(Clone, Copy)]
pub struct Place {
    pub folder_fd: c_int,
    pub name: FileName,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Role {
    Database,
    Wal,
    /// A rollback journal, or the index of a write-ahead log.
    Scratch,
    FacetIndex,
    /// A copy of a facet's database, which is renamed into place before it is closed.
    Copy,
}

/// Reads a name as an object id, a file number and a role.
pub fn parse(path: &[u8]) -> Option<([u8; 32], u32, Role)> {
    let path = str::from_utf8(path).ok()?;
    if let Some(copy) = path.strip_prefix(".kj-tmp.") {
        // .kj-tmp.<process>.<counter>.<name>.partial
        let (id, file, _) = parse(copy.strip_suffix(".partial")?.splitn(3, '.').nth(2)?.as_bytes())?;
        return Some((id, file, Role::Copy));
    }
    if let Some(id) = path.strip_suffix(".facets") {
        return Some((parse_id(id)?, FACET_INDEX, Role::FacetIndex));
    }
    let (stem, ending) = path.rsplit_once('.')?;
    let role = match ending {
        "sqlite" => Role::Database,
        "sqlite-wal" => Role::Wal,
        "sqlite-shm" | "sqlite-journal" => Role::Scratch,
        _ => return None,
    };
    match stem.split_once('.') {
        Some((id, facet)) => Some((parse_id(id)?, facet.parse().ok()?, role)),
        None if stem == "metadata" => Some(([0; 32], ALARM_LIST, role)),
        None => Some((parse_id(stem)?, 0, role)),
    }
}

pub fn parse_id(hex: &str) -> Option<[u8; 32]> {
    let digits: &[u8; 64] = hex.as_bytes().try_into().ok()?;
    let digit = |at: usize| char::from(digits[at]).to_digit(16).map(|value| value as u8);
    let mut id = [0; 32];
    for (index, byte) in id.iter_mut().enumerate() {
        *byte = digit(2 * index)? << 4 | digit(2 * index + 1)?;
    }
    Some(id)
}

impl FileName {
    pub fn path(&self) -> CString {
        let digit = |value: u8| b"0123456789abcdef"[usize::from(value)];
        let mut path = Vec::with_capacity(96);
        path.extend(self.id.iter().flat_map(|byte| [digit(byte >> 4), digit(byte & 15)]));
        match self.file {
            0 => path.extend(b".sqlite"),
            FACET_INDEX => path.extend(b".facets"),
            facet => write!(path, ".{facet}.sqlite").expect("a Vec takes any write"),
        }
        CString::new(path).expect("the name has no NUL")
    }

    /// The database of the object that this file belongs to.
    pub fn root(&self) -> Self {
        Self { file: 0, ..*self }
    }
}
