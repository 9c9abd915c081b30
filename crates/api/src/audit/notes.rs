//! What a request's entry says beyond its path. A note holds no value that a tenant stores, and no secret.

use leasehold_model::{
    Kind,
    catalog::{Catalog, Edit, Function, Namespace, Tenant, Token},
};

use super::note;
use crate::{
    envelope::{time, uuid},
    service::Offers,
};

/// For all of one entry's notes. Later ones are counted.
const ROOM_BYTES: usize = 1000;

#[derive(Default)]
pub(super) struct Notes {
    kept: Vec<String>,
    left_out: usize,
}

impl Notes {
    pub fn add(&mut self, text: &str) {
        match ROOM_BYTES.saturating_sub(self.kept.iter().map(|it| it.len() + 1).sum()) {
            0 => self.left_out += 1,
            room => self.kept.push(cut(text, room)),
        }
    }

    pub fn list(&self) -> Vec<String> {
        let rest = (self.left_out > 0).then(|| format!("and {} more", self.left_out));
        self.kept.iter().cloned().chain(rest).collect()
    }
}

pub(super) fn cut(text: &str, bytes: usize) -> String {
    if text.len() <= bytes {
        text.to_owned()
    } else {
        format!("{}…", &text[..text.floor_char_boundary(bytes)])
    }
}

pub fn note_sql(sql: &str) {
    note(&without_strings(sql));
}

/// Comments go too, since a quote in one would turn the strings after it inside out. SQLite may take text in double
/// quotes for a string, so that stays only where it must be a table's name.
fn without_strings(mut sql: &str) -> String {
    const PAIRS: [(&str, &str); 6] =
        [("'", "'"), ("\"", "\""), ("`", "`"), ("[", "]"), ("--", "\n"), ("/*", "*/")];
    let mut shown = String::new();
    while let Some(first) = sql.chars().next().filter(|_| shown.len() <= ROOM_BYTES) {
        let Some((open, close)) = PAIRS.into_iter().find(|(open, _)| sql.starts_with(open)) else {
            if !first.is_whitespace() || !shown.ends_with(' ') {
                shown.push(if first.is_whitespace() { ' ' } else { first });
            }
            sql = &sql[first.len_utf8()..];
            continue;
        };
        let end = sql[open.len()..].find(close).map_or(sql.len(), |at| open.len() + at + close.len());
        let before = shown.trim_end().rsplit(' ').next().unwrap_or_default().to_ascii_lowercase();
        let is_table =
            ["table", "exists", "from", "into", "update", "index", "view"].contains(&before.as_str());
        match open {
            "`" | "[" => shown += &cut(&sql[..end], ROOM_BYTES),
            "\"" if is_table => shown += &cut(&sql[..end], ROOM_BYTES),
            "'" | "\"" if !shown.ends_with('?') => shown.push('?'),
            _ => {}
        }
        sql = &sql[end..];
    }
    shown.trim().to_owned()
}

/// Notes a transaction that has been saved.
pub fn note_edits(offers: Offers, before: &Catalog, edits: &[Edit]) {
    let noun = |it: &Namespace| match it.detail.kind() {
        Kind::Durable => "class",
        kind => offers.resource(kind).map_or("grant", |(_, of)| of.noun),
    };
    let namespace = |verb, it: &Namespace| format!("{verb} the {} {}", noun(it), it.name);
    let describe = |edit: &Edit| match edit {
        Edit::PutTenant(new) => tenant(before.tenant(new.id).map(|old| &**old), new),
        Edit::PutFunction(new) => Some(function(before.function(new.id).map(|old| &**old), new)),
        Edit::PutNamespace(new) => {
            Some(namespace(if before.namespace(new.id).is_some() { "changed" } else { "created" }, new))
        }
        Edit::PutRoute(route) => Some(format!("added the route {route}")),
        Edit::PutToken(new) => Some(format!("created {}", token(new))),
        Edit::DeleteTenant(id) => before.tenant(*id).map(|old| format!("deleted the tenant {}", old.name)),
        Edit::DeleteFunction(id) => {
            before.function(*id).map(|old| format!("deleted the Worker {}", old.name))
        }
        Edit::DeleteNamespace(id) => before.namespace(*id).map(|old| namespace("deleted", old)),
        Edit::DeleteRoute { host, path, .. } => Some(format!("deleted the route {host}{path}")),
        Edit::DeleteToken(hash) => before.token(hash).map(|old| format!("revoked {}", token(old))),
    };
    // Nothing of a deleted tenant's outlasts it but its name.
    let deletion = edits.iter().position(|edit| matches!(edit, Edit::DeleteTenant(_)));
    edits[deletion.unwrap_or(0)..].iter().filter_map(describe).for_each(|text| note(&text));
}

fn tenant(old: Option<&Tenant>, new: &Tenant) -> Option<String> {
    let Some(old) = old else { return Some(format!("created the tenant {}", new.name)) };
    let switched =
        (old.suspended != new.suspended).then_some(if new.suspended { "suspended" } else { "resumed" });
    let limits =
        || (old.limits != new.limits).then(|| format!("set the limits {}", serde_json::json!(new.limits)));
    let switched = switched.or((old.is_drill != new.is_drill).then_some("ended the drill of"));
    switched.map(|verb| format!("{verb} the tenant")).or_else(limits)
}

fn function(old: Option<&Function>, new: &Function) -> String {
    if old.is_some_and(|old| old.deployment == new.deployment) {
        return format!("changed the Worker {}", new.name);
    }
    let versions = new.deployment.iter().map(|(id, percent)| format!("{} at {percent}%", uuid(id.0)));
    format!("deployed {} as {}", new.name, Vec::from_iter(versions).join(", "))
}

fn token(token: &Token) -> String {
    let terms = token.terms.iter().flat_map(|terms| {
        let limits = [
            terms.read_only.then(|| "read-only".to_owned()),
            terms.function.as_ref().map(|function| format!("for {function}")),
            terms.expires_ms.map(|end_ms| format!("until {}", time(end_ms))),
        ];
        [format!("named {}", terms.name)].into_iter().chain(limits.into_iter().flatten())
    });
    Vec::from_iter([format!("the token {}", token.id())].into_iter().chain(terms)).join(", ")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sql_is_noted_without_its_strings() {
        for (sql, shown) in [
            ("DROP TABLE\n  \"seats\"", "DROP TABLE \"seats\""),
            (
                "UPDATE [a'b] SET c = 'it''s', d = \"secret\" WHERE id = 7",
                "UPDATE [a'b] SET c = ?, d = ? WHERE id = 7",
            ),
            ("-- don't\nINSERT INTO a /* ' */VALUES ('secret', x'00')", "INSERT INTO a VALUES (?, x?)"),
            ("SELECT 'é never closed", "SELECT ?"),
        ] {
            assert_eq!(without_strings(sql), shown);
        }
    }

    #[test]
    fn notes_past_their_room_are_counted() {
        let mut notes = Notes::default();
        (0..5).for_each(|_| notes.add(&"é".repeat(300)));
        let notes = notes.list();
        assert_eq!(notes[2..], ["and 3 more"]);
        assert!(notes[1].ends_with('…') && notes[1].len() < 410);
    }
}
