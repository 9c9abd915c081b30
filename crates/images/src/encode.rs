//! What `output()` makes of a picture. No result has metadata.

use image::{
    Delay, DynamicImage, Frame, ImageResult,
    codecs::{
        gif::{GifEncoder, Repeat},
        jpeg::JpegEncoder,
        png::{CompressionType, FilterType, PngEncoder},
    },
};
use serde::Deserialize;
use webp::{AnimEncoder, AnimFrame, WebPConfig};

use crate::{Picture, Refusal, Result, adjust::put_on, form::Color};

const USUAL_QUALITY: f32 = 85.0;
const LONGEST_WEBP_SIDE: u32 = 16_383;

#[derive(Clone, Copy, Default, Deserialize)]
pub enum Format {
    #[default]
    #[serde(rename = "image/jpeg")]
    Jpeg,
    #[serde(rename = "image/png")]
    Png,
    #[serde(rename = "image/gif")]
    Gif,
    /// Every client that takes AVIF takes this too. journal/images.md says why there is no encoder for it.
    #[serde(rename = "image/webp", alias = "image/avif")]
    Webp,
    #[serde(rename = "rgb")]
    Rgb,
    #[serde(rename = "rgba")]
    Rgba,
}

#[derive(Default)]
pub struct Output {
    pub format: Format,
    pub quality: Option<f32>,
    pub background: Option<Color>,
    pub is_still: bool,
}

impl Output {
    pub fn is_animated(&self) -> bool {
        !self.is_still && matches!(self.format, Format::Gif | Format::Webp)
    }

    /// The media type, and the file.
    pub fn encode(&self, mut picture: Picture) -> Result<(&'static str, Vec<u8>)> {
        let opaque = matches!(self.format, Format::Jpeg | Format::Rgb).then_some(Color::WHITE);
        for color in self.background.into_iter().chain(opaque) {
            picture.frames.iter_mut().for_each(|frame| put_on(color, frame));
        }
        let (quality, mut file) = (self.quality.unwrap_or(USUAL_QUALITY), Vec::new());
        let (media_type, written) = match self.format {
            Format::Webp => return Ok(("image/webp", webp(&picture, quality)?)),
            Format::Rgba => {
                return Ok(("application/octet-stream", picture.frames.swap_remove(0).into_raw()));
            }
            Format::Rgb => return Ok(("application/octet-stream", still(picture).into_bytes())),
            Format::Gif => ("image/gif", gif(picture, &mut file)),
            Format::Jpeg => {
                let encoder = JpegEncoder::new_with_quality(&mut file, quality as u8);
                ("image/jpeg", still(picture).write_with_encoder(encoder))
            }
            Format::Png => {
                let encoder =
                    PngEncoder::new_with_quality(&mut file, CompressionType::Default, FilterType::Adaptive);
                ("image/png", still(picture).write_with_encoder(encoder))
            }
        };
        written.map_err(Refusal::failed)?;
        Ok((media_type, file))
    }
}

/// It has an alpha channel only if it needs one.
fn still(mut picture: Picture) -> DynamicImage {
    let frame = picture.frames.swap_remove(0);
    let is_opaque = frame.pixels().all(|pixel| pixel[3] == u8::MAX);
    if is_opaque { DynamicImage::from(frame).into_rgb8().into() } else { frame.into() }
}

fn gif(Picture { frames, delays_ms }: Picture, file: &mut Vec<u8>) -> ImageResult<()> {
    // The quantizer's own advice, from 1 to 30.
    let mut encoder = GifEncoder::new_with_speed(file, 10);
    encoder.set_repeat(Repeat::Infinite)?;
    let timed = |(frame, ms)| Frame::from_parts(frame, 0, 0, Delay::from_numer_denom_ms(ms, 1));
    encoder.encode_frames(frames.into_iter().zip(delays_ms).map(timed))
}

fn webp(picture: &Picture, quality: f32) -> Result<Vec<u8>> {
    let (width, height) = picture.size();
    if width.max(height) > LONGEST_WEBP_SIDE {
        return Err(Refusal::option(format!("WebP has at most {LONGEST_WEBP_SIDE} pixels a side")));
    }
    let failed = |error: &dyn std::fmt::Debug| Refusal::failed(format!("cannot write WebP: {error:?}"));
    let mut config = WebPConfig::new().map_err(|error| failed(&error))?;
    // As on Cloudflare, 100 is lossless. The number then says how hard to try.
    (config.lossless, config.quality) = if quality < 100.0 { (0, quality) } else { (1, 50.0) };
    if let [frame] = &picture.frames[..] {
        let file = webp::Encoder::from_rgba(frame, width, height).encode_advanced(&config);
        return Ok(file.map_err(|error| failed(&error))?.to_vec());
    }
    let (mut encoder, mut at_ms) = (AnimEncoder::new(width, height, &config), 0_i32);
    for (frame, delay_ms) in picture.frames.iter().zip(&picture.delays_ms) {
        encoder.add_frame(AnimFrame::from_rgba(frame, width, height, at_ms));
        at_ms = at_ms.saturating_add_unsigned(*delay_ms);
    }
    let mut file = encoder.try_encode().map_err(|error| failed(&error))?.to_vec();
    end_animation_at(&mut file, at_ms.unsigned_abs());
    Ok(file)
}

/// The encoder can't be told when the last frame ends, and gives it the others' mean delay.
fn end_animation_at(file: &mut [u8], end_ms: u32) {
    const DELAY_IN_CHUNK: usize = 20;
    const LONGEST_DELAY_MS: u32 = 0xff_ffff;
    let number_at = |at: usize| file.get(at..)?.first_chunk().copied().map(u32::from_le_bytes);
    let (mut chunk, mut delays) = (12, Vec::new());
    while let Some(length) = number_at(chunk + 4) {
        if file[chunk..].starts_with(b"ANMF") {
            delays.push(chunk + DELAY_IN_CHUNK);
        }
        chunk += 8 + (length as usize).next_multiple_of(2);
    }
    let Some(last) = delays.pop() else { return };
    let earlier_ms = delays.into_iter().filter_map(number_at).map(|it| it & LONGEST_DELAY_MS);
    let delay_ms = earlier_ms.fold(end_ms, u32::saturating_sub).min(LONGEST_DELAY_MS);
    file[last..last + 3].copy_from_slice(&delay_ms.to_le_bytes()[..3]);
}
