//! Turns a file into upright frames in sRGB. Its size is checked from its header, before any pixel is read.

use std::io::Cursor;

use image::{
    AnimationDecoder, DynamicImage, Frames, ImageDecoder, ImageError, ImageFormat, ImageReader, RgbaImage,
    codecs::{gif::GifDecoder, webp::WebPDecoder},
    metadata::Orientation,
};
use moxcms::{ColorProfile, DataColorSpace, Layout};

use crate::{Picture, Refusal, Result, check_area};

pub fn is_svg(file: &[u8]) -> bool {
    let start = String::from_utf8_lossy(&file[..file.len().min(4096)]);
    start.trim_start_matches('\u{feff}').trim_start().starts_with('<') && start.contains("<svg")
}

fn damaged(error: ImageError) -> Refusal {
    Refusal::not_an_image(format!("the image can't be read: {error}"))
}

fn open(file: &[u8]) -> Result<(ImageFormat, impl ImageDecoder)> {
    let format = match image::guess_format(file) {
        Ok(format) if format.reading_enabled() => format,
        Ok(format) => return Err(Refusal::unsupported(&format!("{} as input", format.to_mime_type()))),
        Err(_) if is_svg(file) => return Err(Refusal::unsupported("image/svg+xml as input")),
        Err(_) => return Err(Refusal::not_an_image("the input is not a JPEG, PNG, GIF or WebP image")),
    };
    Ok((format, ImageReader::with_format(Cursor::new(file), format).into_decoder().map_err(damaged)?))
}

/// Its media type, and its size as it is shown.
pub fn measure(file: &[u8]) -> Result<(&'static str, (u32, u32))> {
    use Orientation::*;
    let (format, mut decoder) = open(file)?;
    let (width, height) = decoder.dimensions();
    let is_turned =
        matches!(decoder.orientation(), Ok(Rotate90 | Rotate270 | Rotate90FlipH | Rotate270FlipH));
    Ok((format.to_mime_type(), if is_turned { (height, width) } else { (width, height) }))
}

pub fn decode(file: &[u8], may_move: bool) -> Result<Picture> {
    let (format, mut decoder) = open(file)?;
    let size = decoder.dimensions();
    check_area(size, 1)?;
    if size.0 == 0 || size.1 == 0 {
        return Err(Refusal::not_an_image("the image has no pixels"));
    }
    if may_move && let Some(frames) = animation(file, format).map_err(damaged)? {
        return read_frames(frames, size);
    }
    let (orientation, profile) = (decoder.orientation(), decoder.icc_profile());
    let mut image = DynamicImage::from_decoder(decoder).map_err(damaged)?;
    image.apply_orientation(orientation.unwrap_or(Orientation::NoTransforms));
    let mut frame = image.into_rgba8();
    // As in a browser, a profile that can't be used is ignored.
    profile.ok().flatten().and_then(|profile| to_srgb(&mut frame, &profile));
    Ok(Picture { frames: vec![frame], delays_ms: vec![0] })
}

fn animation(file: &[u8], format: ImageFormat) -> image::ImageResult<Option<Frames<'_>>> {
    Ok(match format {
        ImageFormat::Gif => Some(GifDecoder::new(Cursor::new(file))?.into_frames()),
        ImageFormat::WebP => Some(WebPDecoder::new(Cursor::new(file))?)
            .filter(|it| it.has_animation())
            .map(|it| it.into_frames()),
        _ => None,
    })
}

fn read_frames(frames: Frames, size: (u32, u32)) -> Result<Picture> {
    let mut picture = Picture { frames: Vec::new(), delays_ms: Vec::new() };
    for frame in frames {
        check_area(size, picture.frames.len() + 1)?;
        let frame = frame.map_err(damaged)?;
        picture.delays_ms.push(std::time::Duration::from(frame.delay()).as_millis() as u32);
        picture.frames.push(frame.into_buffer());
    }
    if picture.frames.is_empty() {
        Err(Refusal::not_an_image("the image has no frames"))
    } else {
        Ok(picture)
    }
}

/// A result carries no profile, and a phone's photograph would look pale without its own.
fn to_srgb(frame: &mut RgbaImage, profile: &[u8]) -> Option<()> {
    let profile =
        ColorProfile::new_from_slice(profile).ok().filter(|it| it.color_space == DataColorSpace::Rgb)?;
    let convert = profile.create_transform_8bit(
        Layout::Rgba,
        &ColorProfile::new_srgb(),
        Layout::Rgba,
        Default::default(),
    );
    let (convert, mut before) = (convert.ok()?, Vec::new());
    frame.chunks_mut(1 << 16).try_for_each(|pixels| {
        pixels.clone_into(&mut before);
        convert.transform(&before, pixels).ok()
    })
}
