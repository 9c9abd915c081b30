//! Works out what `width`, `height`, `fit` and `gravity` make of a picture's size.

use serde::Deserialize;

#[derive(Clone, Copy, Default, PartialEq, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Fit {
    #[default]
    ScaleDown,
    ScaleUp,
    Contain,
    Cover,
    Crop,
    Pad,
    Squeeze,
}

#[derive(Clone, Copy, Deserialize)]
#[serde(untagged, expecting = "expected a side, `center`, `auto`, or a point with x and y")]
pub enum Gravity {
    Side(Side),
    Point { x: Option<f64>, y: Option<f64>, mode: Option<Mode> },
}

#[derive(Clone, Copy, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Side {
    Left,
    Right,
    Top,
    Bottom,
    /// Nothing here looks for a picture's subject.
    #[serde(alias = "auto", alias = "entropy", alias = "face")]
    Center,
}

#[derive(Clone, Copy, PartialEq, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Mode {
    /// The point is the share of what is cut off that lies before the part that is kept.
    Remainder,
    BoxCenter,
}

impl Gravity {
    /// Where a part of the size `kept` starts.
    fn place(self, whole: [f64; 2], kept: [f64; 2]) -> [f64; 2] {
        let (point, mode) = match self {
            Self::Point { x, y, mode } => ([x, y].map(|it| it.unwrap_or(0.5)), mode),
            Self::Side(Side::Left) => ([0.0, 0.5], None),
            Self::Side(Side::Right) => ([1.0, 0.5], None),
            Self::Side(Side::Top) => ([0.5, 0.0], None),
            Self::Side(Side::Bottom) => ([0.5, 1.0], None),
            Self::Side(Side::Center) => ([0.5, 0.5], None),
        };
        [0, 1].map(|axis| {
            let spare = whole[axis] - kept[axis];
            let centered = point[axis] * whole[axis] - kept[axis] / 2.0;
            if mode == Some(Mode::Remainder) { point[axis] * spare } else { centered }.clamp(0.0, spare)
        })
    }
}

/// A part of a picture, and the size that it gets.
pub struct Plan {
    pub start: [f64; 2],
    pub part: [f64; 2],
    pub size: (u32, u32),
}

pub fn plan(
    (width, height): (u32, u32),
    wanted: [Option<u32>; 2],
    fit: Fit,
    gravity: Option<Gravity>,
) -> Plan {
    let (whole, wanted) = ([width, height].map(f64::from), wanted.map(|side| side.map(f64::from)));
    let ratios = || [0, 1].into_iter().filter_map(|axis| Some(wanted[axis]? / whole[axis]));
    let [within, over] = [f64::min, f64::max].map(|pick| ratios().reduce(pick).unwrap_or(1.0));
    let scale = match fit {
        Fit::ScaleDown => within.min(1.0),
        Fit::ScaleUp => within.max(1.0),
        Fit::Contain | Fit::Pad | Fit::Squeeze => within,
        Fit::Cover => over,
        Fit::Crop => over.min(1.0),
    };
    let cuts = matches!(fit, Fit::Cover | Fit::Crop);
    let part = [0, 1]
        .map(|axis| wanted[axis].filter(|_| cuts).map_or(whole[axis], |side| whole[axis].min(side / scale)));
    let [width, height] = [0, 1].map(|axis| {
        wanted[axis].filter(|_| fit == Fit::Squeeze).unwrap_or(part[axis] * scale).round().max(1.0) as u32
    });
    Plan {
        start: gravity.unwrap_or(Gravity::Side(Side::Center)).place(whole, part),
        part,
        size: (width, height),
    }
}
