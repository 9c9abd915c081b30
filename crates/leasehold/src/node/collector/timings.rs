//! The platform's own trace of a request as spans: one for the request, and one inside it for each of its parts.

use leasehold_timing::{Outcome, Trace};
use serde_json::{Value, json};

use super::{attributes, text};

const INTERNAL: u8 = 1;
const SERVER: u8 = 2;
const ERROR: u8 = 2;

/// Each as JSON. The trace's id is the request's ray, after 16 zeros.
pub fn spans(trace: &Trace) -> Vec<String> {
    let span_id = |number: usize| format!("{:016x}", number + 1);
    let span = |number, name: &str, kind, from: u64, micros: u64, attributes: Value| {
        json!({
            "traceId": format!("{:0>32}", trace.ray),
            "spanId": span_id(number),
            "name": name,
            "kind": kind,
            "startTimeUnixNano": format!("{from}000"),
            "endTimeUnixNano": format!("{}000", from + micros),
            "attributes": attributes,
        })
    };
    let about = attributes([
        ("leasehold.ray", text(&trace.ray)),
        ("leasehold.tenant", text(&trace.tenant)),
        ("leasehold.function", text(&trace.function)),
        ("leasehold.outcome", json!({ "stringValue": trace.outcome })),
        ("leasehold.weight", json!({ "doubleValue": trace.weight })),
    ]);
    let mut at = trace.began_unix_micros;
    let mut request =
        span(0, if trace.is_write { "write" } else { "read" }, SERVER, at, trace.micros(), about);
    if trace.outcome != Outcome::Ok {
        request["status"] = json!({ "code": ERROR });
    }
    let parts = trace.parts.iter().zip(1..).map(|(part, number)| {
        let place = attributes([("leasehold.node", text(&part.node))]);
        let mut span = span(number, part.phase.name(), INTERNAL, at, part.micros.into(), place);
        span["parentSpanId"] = span_id(0).into();
        at += u64::from(part.micros);
        span
    });
    [request].into_iter().chain(parts).map(|span| span.to_string()).collect()
}
