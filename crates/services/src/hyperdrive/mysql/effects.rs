//! Tells what a client's SQL leaves on its connection. Whatever is not known to be harmless is taken to leave something.

use crate::hyperdrive::sql::has_word;

/// How the statements begin whose effects end with their transaction. A savepoint can be made before the server says that there is one.
const PASSING: [&str; 15] = [
    "select", "insert", "update", "delete", "replace", "with", "do", "begin", "start", "commit", "rollback",
    "release", "show", "describe", "explain",
];
/// What such a statement may not mention. `atomic` begins one of MariaDB's programs, and `next` may draw from a sequence.
const LASTING: [&[u8]; 6] =
    [b"get_lock", b"connection_id", b"sql_calc_found_rows", b"atomic", b"nextval", b"next"];
/// All that a `SET` may say besides strings, numbers and `utf8…`, if it is to do the same when it is sent again.
const SETTING: &str = "set session names collate time_zone sql_mode autocommit wait_timeout max_execution_time \
    max_statement_time group_concat_max_len foreign_key_checks on off transaction isolation level read committed \
    uncommitted repeatable serializable";

#[derive(Clone, Copy, Debug, PartialEq, PartialOrd, Eq, Ord)]
pub enum Leaves {
    Nothing,
    /// Sending it again gives another connection the same.
    Setting,
    /// Such as a lock, a temporary table or a variable.
    State,
}

pub struct Effects {
    pub leaves: Leaves,
    /// It asks about the statement before it.
    pub looks_back: bool,
}

/// In lower case, without the insides of strings and comments. A comment that the server runs stays.
fn code(mut sql: &[u8], has_escapes: bool) -> String {
    let mut code = String::new();
    while let Some((&first, rest)) = sql.split_first() {
        let after = |end: &[u8]| {
            rest.windows(end.len()).position(|it| it == end).map_or(&[][..], |at| &rest[at + end.len()..])
        };
        let (shown, next) = match (first, rest) {
            (b'/', [b'*', b'!' | b'M', ..]) => (first, rest),
            (b'/', [b'*', ..]) => (b' ', after(b"*/")),
            (b'#', _) | (b'-', [b'-', ..=b' ', ..]) => (b' ', after(b"\n")),
            (b'`', _) => (first, after(b"`")),
            (b'\'' | b'"', _) => {
                let mut bytes = rest.iter();
                while let Some(byte) = bytes.next().filter(|byte| **byte != first) {
                    if *byte == b'\\' && has_escapes {
                        bytes.next();
                    }
                }
                (b'\'', bytes.as_slice())
            }
            _ => (first.to_ascii_lowercase(), rest),
        };
        code.push(shown.into());
        sql = next;
    }
    code
}

fn left_by(statement: &str) -> Leaves {
    let is_letter = |it: char| it.is_ascii_alphanumeric() || it == '_';
    let start = statement.trim_start_matches(|it: char| it == '(' || it.is_whitespace());
    let first = start.split(|it| !is_letter(it)).next().unwrap_or_default();
    let has = |words: &[&[u8]]| has_word(statement.as_bytes(), words);
    let is_setting = |word: &str| {
        word.starts_with("utf8")
            || word.bytes().all(|it| it.is_ascii_digit())
            || SETTING.split(' ').any(|it| it == word)
    };
    if statement.replace("@@", "").contains('@') || has(&LASTING) {
        Leaves::State
    } else if start.is_empty() || PASSING.contains(&first) {
        Leaves::Nothing
    } else if first == "set"
        && !statement.contains(['`', '?'])
        && statement.split(|it| !is_letter(it)).all(is_setting)
        // Otherwise it is for the next transaction alone.
        && (has(&[b"session"]) || !has(&[b"transaction"]))
    {
        Leaves::Setting
    } else {
        Leaves::State
    }
}

impl Effects {
    pub fn of(sql: &[u8], has_escapes: bool) -> Self {
        let code = code(sql, has_escapes);
        let is_several = code.trim_end().trim_end_matches(';').contains(';');
        let leaves = code.split(';').map(left_by).max().unwrap_or(Leaves::Nothing);
        let first = code.split(';').next().unwrap_or_default().trim_start();
        let asks = [
            "row_count()",
            "found_rows()",
            "@@warning_count",
            "@@error_count",
            "lastval(",
            "previousvaluefor",
        ];
        let closed_up =
            String::from_iter(first.split_whitespace()).replace("@@session.", "@@").replace("@@local.", "@@");
        Self {
            // Sending the setting again would repeat the other statements.
            leaves: if leaves == Leaves::Setting && is_several { Leaves::State } else { leaves },
            looks_back: asks.iter().any(|it| closed_up.contains(it))
                || first.starts_with("get ")
                || first.starts_with("show") && has_word(first.as_bytes(), &[b"warnings", b"errors"]),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn all_leave(leaves: Leaves, all: &[&str]) {
        for sql in all {
            assert_eq!(Effects::of(sql.as_bytes(), true).leaves, leaves, "{sql}");
        }
    }

    #[test]
    fn strings_and_comments_leave_nothing() {
        all_leave(
            Leaves::Nothing,
            &[
                "/* route='/a' */ SELECT * FROM `next` WHERE mail = 'ann@example.org' FOR UPDATE;",
                r#"insert into t values ('it\'s; use x', "get_lock", 'a''@b') -- @me"#,
                "(select @@version) union (select 1); commit",
                "START TRANSACTION",
            ],
        );
    }

    #[test]
    fn only_constant_settings_are_sent_again() {
        all_leave(
            Leaves::Setting,
            &[
                "SET time_zone = '+00:00';",
                "set names utf8mb4 collate utf8mb4_bin, @@session.sql_mode = 'ANSI,TRADITIONAL'",
                "SET SESSION TRANSACTION ISOLATION LEVEL READ COMMITTED",
            ],
        );
        all_leave(
            Leaves::State,
            &[
                "set transaction isolation level serializable",
                "set time_zone = (select zone from shops)",
                "set global time_zone = '+01:00'",
                "set time_zone = '+01:00'; insert into t values (1)",
                "set role none",
                "set sql_mode = ?",
            ],
        );
    }

    #[test]
    fn what_is_not_known_to_pass_is_state() {
        all_leave(
            Leaves::State,
            &[
                "select 1 into @one",
                "do GET_LOCK('a', 0)",
                "select 1; use other",
                "create temporary table t (n int)",
                "/*!40101 set names latin1 */",
                "select 1 /*! into @one */",
                "select 1--1, @one := 2",
                "call audit()",
                "savepoint a",
            ],
        );
        assert_eq!(Effects::of(br"select 'a\', @one := 2", false).leaves, Leaves::State);
    }

    #[test]
    fn a_question_about_the_last_statement_is_known() {
        let looks_back = |sql: &str| Effects::of(sql.as_bytes(), true).looks_back;
        assert!(["SELECT ROW_COUNT( )", "show count(*) warnings"].into_iter().all(looks_back));
        assert!(["select @@SESSION.warning_count", "select lastval(s)"].into_iter().all(looks_back));
        assert!(!["select row_count from errors", "do 1; select row_count()"].into_iter().any(looks_back));
    }
}
