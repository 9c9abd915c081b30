//! One thing that happened. The bucket and the API both have it as a JSON object.

use serde::{Deserialize, Serialize};

use crate::Ray;

const LONGEST_TEXT_BYTES: usize = 8 << 10;

/// Entries of one millisecond are listed in this order.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Kind {
    Request,
    Alarm,
    Queue,
    Cron,
    Console,
    Exception,
    /// The platform's own word, as that a process broke a limit.
    #[default]
    #[serde(other)]
    Notice,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Entry {
    /// When it began.
    pub at_ms: u64,
    /// Empty if it is about the whole tenant.
    pub function: String,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub version: Option<uuid::Uuid>,
    pub kind: Kind,
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub failed: bool,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub ray: Option<Ray>,
    /// Its class, and its name or id.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub object: Option<String>,
    /// Of a console line.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub level: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub status: Option<u16>,
    /// For a request, until its response began.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub took_ms: Option<u64>,
    pub text: String,
}

/// As much of a text as is kept.
pub(crate) fn cut(text: &str) -> String {
    match text.floor_char_boundary(LONGEST_TEXT_BYTES) {
        end if end < text.len() => format!("{}… ({} more bytes)", &text[..end], text.len() - end),
        _ => text.to_owned(),
    }
}
