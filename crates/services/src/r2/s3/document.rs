//! A request's XML, which is read a second time before its operation runs.
//!
//! `s3s` passes over what it doesn't expect. So a rule for `<![CDATA[tmp/]]>` would be one for every object, and one of
//! `1,000` days would be of one day. A document is refused unless `s3s` has read all that it says.

use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use quick_xml::{Reader, events::Event};
use s3s::{S3Result, s3_error};

/// Elements that hold only others, and those that hold a number.
const HOLDERS: &str = "Delete Object CompleteMultipartUpload Part CORSConfiguration CORSRule LifecycleConfiguration \
    Rule Filter And Expiration Transition AbortIncompleteMultipartUpload";
const NUMBERS: &str = "Days DaysAfterInitiation MaxAgeSeconds PartNumber";

/// What `s3s` reads of a body before an operation begins, which is none of an upload. `None` once one has begun.
#[derive(Clone)]
pub(super) struct Document(Arc<Mutex<Option<Vec<Bytes>>>>);

impl Document {
    pub fn new() -> Self {
        Self(Arc::new(Mutex::new(Some(Vec::new()))))
    }

    pub fn note(&self, piece: &std::io::Result<Bytes>) {
        match (&mut *self.0.lock(), piece) {
            (Some(pieces), Ok(piece)) => pieces.push(piece.clone()),
            // No operation will follow.
            (pieces, _) => *pieces = None,
        }
    }

    /// Whether it came without a fault, and yet reached no operation.
    pub fn is_unused(&self) -> bool {
        self.0.lock().is_some()
    }

    pub fn accept(&self) -> S3Result {
        let pieces = self.0.lock().take().unwrap_or_default();
        check(&pieces.concat()).map_err(|why| s3_error!(MalformedXML, "The body can't be read: {why}."))
    }
}

pub(super) fn check(xml: &[u8]) -> Result<(), String> {
    let (mut reader, mut open) = (Reader::from_reader(xml), Vec::new());
    loop {
        let text = match reader.read_event().map_err(|error| error.to_string())? {
            Event::Eof => return Ok(()),
            Event::Text(text) => text.into_inner(),
            Event::GeneralRef(_) => b"&".into(),
            other => {
                match other {
                    Event::Start(start) => open.push(start),
                    Event::End(_) => drop(open.pop()),
                    Event::CData(_) => return Err("CDATA is not supported, so escape the text".into()),
                    Event::DocType(_) => return Err("a DOCTYPE is not supported".into()),
                    Event::Decl(it)
                        if it.encoding().is_some_and(|it| !it.is_ok_and(|name| is_utf8(&name))) =>
                    {
                        return Err("its encoding must be UTF-8".into());
                    }
                    _ => {}
                }
                continue;
            }
        };
        let Some(parent) = open.last() else { continue };
        let among =
            |names: &'static str| names.split(' ').find(|name| name.as_bytes() == parent.name().as_ref());
        if let Some(name) = among(HOLDERS).filter(|_| !text.trim_ascii().is_empty()) {
            return Err(format!("<{name}> holds text, and may hold only elements"));
        }
        if let Some(name) = among(NUMBERS).filter(|_| !text.iter().all(u8::is_ascii_digit)) {
            return Err(format!("<{name}> may hold only digits"));
        }
    }
}

fn is_utf8(encoding: &[u8]) -> bool {
    ["utf-8", "utf8", "us-ascii"].iter().any(|name| encoding.eq_ignore_ascii_case(name.as_bytes()))
}
