//! Figures by row and system, printed as medians with their ranges.

use std::fmt;

pub type Figure = (String, f64);

pub struct Table {
    columns: Vec<&'static str>,
    rows: Vec<(String, Vec<Vec<f64>>)>,
}

impl Table {
    pub fn new(columns: Vec<&'static str>) -> Self {
        Self { columns, rows: Vec::new() }
    }

    pub fn add(&mut self, row: String, column: usize, value: f64) {
        let index = self.rows.iter().position(|(name, _)| *name == row).unwrap_or_else(|| {
            self.rows.push((row, vec![Vec::new(); self.columns.len()]));
            self.rows.len() - 1
        });
        let values = &mut self.rows[index].1[column];
        values.push(value);
        values.sort_by(f64::total_cmp);
    }
}

pub fn median(values: &[f64]) -> Option<f64> {
    let mut values = values.to_vec();
    values.sort_by(f64::total_cmp);
    Some((values.get(values.len() / 2)? + values[(values.len() - 1) / 2]) / 2.0)
}

/// To about three digits.
pub fn rounded(value: f64) -> String {
    let decimals = usize::from(value.abs() < 100.0) + usize::from(value.abs() < 10.0);
    format!("{value:.decimals$}")
}

impl fmt::Display for Table {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let mut lines =
            vec![[""].iter().chain(&self.columns).map(|name| name.to_string()).collect::<Vec<_>>()];
        lines[0].extend(self.columns.iter().skip(1).map(|name| format!("/{name}")));
        for (name, columns) in &self.rows {
            let cell = |values: &Vec<f64>| match (median(values), &values[..]) {
                (Some(median), [least, .., most]) => {
                    format!("{} ({}-{})", rounded(median), rounded(*least), rounded(*most))
                }
                (median, _) => median.map_or("-".into(), rounded),
            };
            let ratio = |values: &Vec<f64>| {
                let ratio = median(&columns[0]).zip(median(values)).map(|(first, other)| first / other);
                ratio
                    .filter(|ratio| ratio.is_finite())
                    .map_or("-".into(), |ratio| format!("{}x", rounded(ratio)))
            };
            lines.push(
                [name.clone()]
                    .into_iter()
                    .chain(columns.iter().map(cell))
                    .chain(columns.iter().skip(1).map(ratio))
                    .collect(),
            );
        }
        let width = |column: usize| lines.iter().map(|line| line[column].len()).max().unwrap_or(0);
        lines.iter().try_for_each(|line| {
            write!(f, "\n{:1$}", line[0], width(0))?;
            (1..line.len()).try_for_each(|column| write!(f, "  {:>1$}", line[column], width(column)))
        })
    }
}

#[cfg(test)]
mod tests {
    use super::median;

    #[test]
    fn a_median_needs_no_order() {
        assert_eq!(median(&[9.0, 1.0, 2.0]), Some(2.0));
        assert_eq!(median(&[4.0, 9.0, 1.0, 2.0]), Some(3.0));
        assert_eq!(median(&[]), None);
    }
}
