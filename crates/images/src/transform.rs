//! One call of `transform()`. Its options apply in a fixed order: trim, flip, rotate, resize, adjust, border.

use std::num::NonZero;

use fast_image_resize::{
    PixelType, ResizeOptions, Resizer,
    images::{Image, ImageRef},
};
use image::{RgbaImage, imageops};
use serde::Deserialize;

use crate::{
    Picture, Refusal, Result,
    adjust::{Adjust, put_on},
    form::Color,
    geometry::{Fit, Gravity, Plan, plan},
};

/// Options that it doesn't name are ignored, since frameworks pass their own along.
#[derive(Deserialize)]
pub struct Transform {
    trim: Option<Trim>,
    flip: Option<Flip>,
    rotate: Option<u32>,
    width: Option<NonZero<u32>>,
    height: Option<NonZero<u32>>,
    #[serde(default)]
    fit: Fit,
    gravity: Option<Gravity>,
    background: Option<Color>,
    border: Option<Border>,
    segment: Option<String>,
    #[serde(flatten)]
    adjust: Adjust,
}

#[derive(Clone, Copy, Deserialize)]
#[serde(rename_all = "lowercase")]
enum Flip {
    H,
    V,
    Hv,
}

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields, expecting = "numbers of pixels, as borders are not detected here")]
struct Trim {
    top: u32,
    right: u32,
    bottom: u32,
    left: u32,
    width: Option<u32>,
    height: Option<u32>,
}

#[derive(Deserialize)]
struct Border {
    color: Option<Color>,
    width: Option<u16>,
    top: Option<u16>,
    right: Option<u16>,
    bottom: Option<u16>,
    left: Option<u16>,
}

impl Transform {
    pub fn apply(&self, picture: &mut Picture) -> Result<()> {
        if self.segment.is_some() {
            return Err(Refusal::unsupported("the option `segment`"));
        }
        self.trim.iter().try_for_each(|trim| trim.apply(picture))?;
        self.turn(picture)?;
        let wanted = [self.width, self.height].map(|side| side.map(NonZero::get));
        let plan = plan(picture.size(), wanted, self.fit, self.gravity);
        if plan.size != picture.size() || plan.part != <[u32; 2]>::from(plan.size).map(f64::from) {
            picture.remake(plan.size, |frame| resize(frame, &plan))?;
        }
        self.adjust.apply(picture)?;
        self.background.inspect(|color| picture.frames.iter_mut().for_each(|frame| put_on(*color, frame)));
        if let (Fit::Pad, [Some(width), Some(height)]) = (self.fit, wanted) {
            let start = [(width - plan.size.0) / 2, (height - plan.size.1) / 2];
            surround(picture, (width, height), start, self.background.unwrap_or(Color::WHITE))?;
        }
        self.border.iter().try_for_each(|border| border.apply(picture))
    }

    fn turn(&self, picture: &mut Picture) -> Result<()> {
        for frame in &mut picture.frames {
            match self.flip {
                Some(Flip::H) => imageops::flip_horizontal_in_place(frame),
                Some(Flip::V) => imageops::flip_vertical_in_place(frame),
                Some(Flip::Hv) => imageops::rotate180_in_place(frame),
                None => {}
            }
            match self.rotate.unwrap_or(0) {
                0 | 360 => {}
                90 => *frame = imageops::rotate90(frame),
                180 => imageops::rotate180_in_place(frame),
                270 => *frame = imageops::rotate270(frame),
                other => return Err(Refusal::option(format!("rotate: {other} is not 0, 90, 180 or 270"))),
            }
        }
        Ok(())
    }
}

impl Trim {
    fn apply(&self, picture: &mut Picture) -> Result<()> {
        let left_of = |whole: u32, before, after, most: Option<u32>| {
            whole.saturating_sub(before).saturating_sub(after).min(most.unwrap_or(whole))
        };
        let width = left_of(picture.size().0, self.left, self.right, self.width);
        let height = left_of(picture.size().1, self.top, self.bottom, self.height);
        if width == 0 || height == 0 {
            return Err(Refusal::option("trim: nothing of the image is left"));
        }
        picture.remake((width, height), |it| {
            Ok(imageops::crop_imm(it, self.left, self.top, width, height).to_image())
        })
    }
}

impl Border {
    fn apply(&self, picture: &mut Picture) -> Result<()> {
        let sides = [self.top, self.right, self.bottom, self.left];
        let [top, right, bottom, left] = sides.map(|side| u32::from(side.or(self.width).unwrap_or(0)));
        let size = (left + picture.size().0 + right, top + picture.size().1 + bottom);
        surround(picture, size, [left, top], self.color.unwrap_or(Color([0, 0, 0, 255].into())))
    }
}

fn surround(
    picture: &mut Picture,
    size: (u32, u32),
    [left, top]: [u32; 2],
    Color(color): Color,
) -> Result<()> {
    picture.remake(size, |frame| {
        let mut whole = RgbaImage::from_pixel(size.0, size.1, color);
        imageops::replace(&mut whole, frame, left.into(), top.into());
        Ok(whole)
    })
}

fn resize(frame: &RgbaImage, &Plan { start, part, size: (width, height) }: &Plan) -> Result<RgbaImage> {
    let from =
        ImageRef::new(frame.width(), frame.height(), frame, PixelType::U8x4).map_err(Refusal::failed)?;
    let mut to = Image::new(width, height, PixelType::U8x4);
    // Rounding must not carry the part past the edge.
    let part =
        [part[0].min(f64::from(frame.width()) - start[0]), part[1].min(f64::from(frame.height()) - start[1])];
    // Minding transparency takes a copy of the whole frame.
    let is_opaque = frame.pixels().all(|pixel| pixel[3] == u8::MAX);
    let options = ResizeOptions::new().crop(start[0], start[1], part[0], part[1]).use_alpha(!is_opaque);
    Resizer::new().resize(&from, &mut to, &options).map_err(Refusal::failed)?;
    Ok(RgbaImage::from_raw(width, height, to.into_vec()).expect("it was made at this size"))
}
