//! The lines of a rule file that don't apply, and why.

const MAX_LINE_BYTES: usize = 2000;
const MOST_NAMED: usize = 5;

#[derive(Default)]
pub struct Skipped {
    /// The first few, by line.
    named: Vec<(usize, &'static str)>,
    count: usize,
    /// The first line that is past a limit, and that limit.
    excess: Option<(usize, String)>,
}

/// The lines that say something, with their numbers.
pub fn lines(text: &str) -> impl Iterator<Item = (usize, Result<&str, &'static str>)> {
    let all = text.trim_start_matches('\u{feff}').lines().flat_map(|line| line.split('\r')).map(str::trim);
    (1..).zip(all).filter(|(_, line)| !line.is_empty() && !line.starts_with('#')).map(|(number, line)| {
        (number, if line.len() <= MAX_LINE_BYTES { Ok(line) } else { Err("it is over 2,000 bytes long") })
    })
}

impl Skipped {
    /// What a line gave, or else a note of why it gave nothing.
    pub fn unless<T>(&mut self, line: usize, outcome: Result<T, &'static str>) -> Option<T> {
        outcome.inspect_err(|why| self.note(line, why)).ok()
    }

    pub fn note(&mut self, line: usize, why: &'static str) {
        self.count += 1;
        self.named.push((line, why));
        self.named.sort();
        self.named.truncate(MOST_NAMED);
    }

    pub fn past_limit(&mut self, line: usize, limit: impl FnOnce() -> String) {
        self.excess.get_or_insert_with(|| (line, limit()));
    }

    /// A warning if lines were skipped. As at Cloudflare, a file that is past a limit is refused.
    pub fn verdict(self, file: &str) -> Result<Option<String>, String> {
        if let Some((line, limit)) = self.excess {
            return Err(format!("{file}, line {line}: {limit}"));
        }
        let mut parts: Vec<_> =
            self.named.iter().map(|(line, why)| format!("line {line}, as {why}")).collect();
        parts.extend((self.count > MOST_NAMED).then(|| format!("and {} more", self.count - MOST_NAMED)));
        Ok((self.count > 0).then(|| format!("Skipped in {file}: {}.", parts.join("; "))))
    }
}
