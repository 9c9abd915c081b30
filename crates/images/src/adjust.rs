//! The options that change a picture's colors and sharpness, and not its size.

use image::{Pixel, RgbaImage, imageops};
use serde::Deserialize;

use crate::{Picture, Refusal, Result, form::Color};

#[derive(Deserialize)]
pub struct Adjust {
    blur: Option<f32>,
    sharpen: Option<f32>,
    brightness: Option<f32>,
    contrast: Option<f32>,
    gamma: Option<f32>,
    saturation: Option<f32>,
}

/// `None` for zero, which asks for no change.
fn amount(name: &str, given: Option<f32>, most: f32) -> Result<Option<f32>> {
    match given {
        Some(value) if !(0.0..=most).contains(&value) => {
            Err(Refusal::option(format!("{name}: {value} is not from 0 to {most}")))
        }
        _ => Ok(given.filter(|value| value.is_normal())),
    }
}

impl Adjust {
    pub fn apply(&self, picture: &mut Picture) -> Result<()> {
        let (blur, sharpen) = (amount("blur", self.blur, 250.0)?, amount("sharpen", self.sharpen, 10.0)?);
        let brightness = amount("brightness", self.brightness, 255.0)?.unwrap_or(1.0);
        let contrast = amount("contrast", self.contrast, 255.0)?.unwrap_or(1.0);
        let gamma = amount("gamma", self.gamma, 255.0)?.unwrap_or(1.0);
        amount("saturation", self.saturation, 255.0)?;
        let saturation = self.saturation.unwrap_or(1.0);
        let levels: [f32; 256] = std::array::from_fn(|level| {
            (((level as f32 / 255.0).powf(gamma) * brightness - 0.5) * contrast + 0.5).clamp(0.0, 1.0) * 255.0
        });
        for frame in &mut picture.frames {
            if let Some(radius) = blur {
                *frame = imageops::fast_blur(frame, radius.max(1.0) / 2.0);
            }
            sharpen.inspect(|strength| unsharp(frame, *strength));
            if [brightness, contrast, gamma, saturation] != [1.0; 4] {
                for pixel in frame.pixels_mut() {
                    let color = [0, 1, 2].map(|channel| levels[usize::from(pixel[channel])]);
                    let gray = 0.2126 * color[0] + 0.7152 * color[1] + 0.0722 * color[2];
                    pixel.0[..3]
                        .copy_from_slice(&color.map(|it| (gray + (it - gray) * saturation).round() as u8));
                }
            }
        }
        Ok(())
    }
}

fn unsharp(frame: &mut RgbaImage, strength: f32) {
    let blurred = imageops::fast_blur(frame, 1.0);
    for (pixel, blurred) in frame.pixels_mut().zip(blurred.pixels()) {
        for (own, near) in pixel.0[..3].iter_mut().zip(blurred.0) {
            *own = (f32::from(*own) + (f32::from(*own) - f32::from(near)) * strength / 2.0).round() as u8;
        }
    }
}

/// Shows a color through the frame, where that is transparent.
pub fn put_on(Color(color): Color, frame: &mut RgbaImage) {
    for pixel in frame.pixels_mut().filter(|pixel| pixel[3] < u8::MAX) {
        let above = std::mem::replace(pixel, color);
        blend(pixel, above);
    }
}

/// What was opaque stays so, which the library's rounding doesn't ensure.
pub fn blend(below: &mut image::Rgba<u8>, above: image::Rgba<u8>) {
    let least = below[3];
    below.blend(&above);
    below[3] = below[3].max(least);
}
