//! Tells whether one message may end a transaction and go on to another, which must not begin on a config that has changed.
//!
//! It doesn't parse. Every statement begins after a semicolon, so one in a string or a comment can only make it say yes.

/// How the statements begin that never end a transaction.
const PLAIN_WORDS: [&[u8]; 7] = [b"select", b"insert", b"update", b"delete", b"replace", b"with", b"do"];

pub fn has_word(sql: &[u8], words: &[&[u8]]) -> bool {
    let mut all = sql.split(|byte| !byte.is_ascii_alphanumeric() && *byte != b'_');
    all.any(|word| words.iter().any(|it| word.eq_ignore_ascii_case(it)))
}

pub fn may_end_transaction(statement: &[u8]) -> bool {
    let first = statement.trim_ascii_start().split(u8::is_ascii_whitespace).next().unwrap_or_default();
    !PLAIN_WORDS.iter().any(|it| first.eq_ignore_ascii_case(it))
}

/// Whether its columns are those of a cursor or of another statement. Postgres fixes none for it.
pub fn borrows_columns(mut sql: &[u8]) -> bool {
    loop {
        sql = sql.trim_ascii_start();
        let end: &[u8] = match sql {
            [b'/', b'*', ..] => b"*/",
            [b'-', b'-', ..] => b"\n",
            _ => break,
        };
        sql = sql.windows(end.len()).position(|it| it == end).map_or(&[], |at| &sql[at + end.len()..]);
    }
    has_word(
        sql.split(|byte| !byte.is_ascii_alphabetic()).next().unwrap_or_default(),
        &[b"fetch", b"execute"],
    )
}

pub fn may_chain(sql: &[u8]) -> bool {
    has_word(sql, &[b"chain"])
}

pub fn may_go_on_after_transaction(sql: &[u8]) -> bool {
    let is_blank = |statement: &[u8]| statement.iter().all(|byte| *byte == 0 || byte.is_ascii_whitespace());
    sql.rsplit(|byte| *byte == b';').filter(|it| !is_blank(it)).skip(1).any(may_end_transaction)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_first_word_tells_whose_columns_a_statement_has() {
        assert!(borrows_columns(b"/* a */ -- b\n FETCH 9 FROM page") && borrows_columns(b"execute it(1)"));
        assert!(!borrows_columns(b"/* fetch */ select * from t fetch first row only"));
    }

    #[test]
    fn only_a_statement_that_others_follow_counts() {
        for sql in
            ["commit", "COMMIT; \0", "insert into t values ('a;b')", "Select 1;\n update t set a = 1; end;"]
        {
            assert!(!may_go_on_after_transaction(sql.as_bytes()), "{sql}");
        }
        for sql in ["end;select 1", "select 1; /* ;select */ commit; do 1", "do 1; set autocommit = 1; do 2"]
        {
            assert!(may_go_on_after_transaction(sql.as_bytes()), "{sql}");
        }
    }
}
