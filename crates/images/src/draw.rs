//! One call of `draw()`, which lays one picture over another.

use image::RgbaImage;
use serde::Deserialize;

use crate::{Picture, Refusal, Result, adjust::blend};

#[derive(Deserialize)]
pub struct Draw {
    opacity: Option<f32>,
    #[serde(default)]
    repeat: serde_json::Value,
    composite: Option<String>,
    top: Option<i32>,
    right: Option<i32>,
    bottom: Option<i32>,
    left: Option<i32>,
}

/// Which of the overlay's columns, or rows, lies on each of the canvas's.
fn along(canvas: u32, overlay: u32, margins: [Option<i32>; 2], repeats: bool) -> Result<Vec<Option<u32>>> {
    let (spare, overlay) = (i64::from(canvas) - i64::from(overlay), i64::from(overlay));
    let start = match margins.map(|margin| margin.map(i64::from)) {
        [Some(before), None] => before,
        [None, Some(after)] => spare - after,
        [None, None] => spare / 2,
        _ => return Err(Refusal::option("draw: give only one of left and right, and one of top and bottom")),
    };
    let within = |at: i64| (repeats || (0..overlay).contains(&at)).then_some(at.rem_euclid(overlay) as u32);
    Ok((0..i64::from(canvas)).map(|at| within(at - start)).collect())
}

impl Draw {
    pub fn apply(&self, overlay: &RgbaImage, canvas: &mut Picture) -> Result<()> {
        if let Some(mode) = self.composite.as_ref().filter(|mode| *mode != "over") {
            return Err(Refusal::unsupported(&format!("`composite: {mode:?}`")));
        }
        let repeats = |axis: &str| self.repeat == true || self.repeat == axis;
        let columns = along(canvas.size().0, overlay.width(), [self.left, self.right], repeats("x"))?;
        let rows = along(canvas.size().1, overlay.height(), [self.top, self.bottom], repeats("y"))?;
        let opacity = self.opacity.unwrap_or(1.0).clamp(0.0, 1.0);
        for (x, y, below) in canvas.frames.iter_mut().flat_map(RgbaImage::enumerate_pixels_mut) {
            if let Some((x, y)) = columns[x as usize].zip(rows[y as usize]) {
                let mut above = overlay[(x, y)];
                above[3] = (f32::from(above[3]) * opacity).round() as u8;
                blend(below, above);
            }
        }
        Ok(())
    }
}
