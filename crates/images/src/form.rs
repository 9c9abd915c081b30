//! The form that workerd's module `cloudflare-internal:images-api` sends.

use std::convert::Infallible;

use futures::{executor::block_on, stream};
use image::Rgba;
use serde::{Deserialize, de::DeserializeOwned};
use serde_json::{Map, Value};

use crate::{Refusal, Result, draw::Draw, encode::Output, transform::Transform};

pub struct Form {
    /// The canvas, and then what is drawn on it.
    pub images: Vec<Vec<u8>>,
    pub steps: Vec<Step>,
    pub output: Output,
}

/// Its numbers are places in [`Form::images`].
pub enum Step {
    Transform(usize, Box<Transform>),
    Draw { overlay: usize, target: usize, options: Draw },
}

/// Any color of CSS.
#[derive(Clone, Copy, Deserialize)]
#[serde(try_from = "String")]
pub struct Color(pub Rgba<u8>);

impl Color {
    pub const WHITE: Self = Self(Rgba([255; 4]));
}

impl TryFrom<String> for Color {
    type Error = String;

    fn try_from(text: String) -> std::result::Result<Self, String> {
        let color = csscolorparser::parse(&text).map_err(|_| format!("{text:?} is not a color"))?;
        Ok(Self(Rgba(color.to_rgba8())))
    }
}

impl Form {
    pub fn read(form: Vec<u8>, boundary: &str) -> Result<Self> {
        let mut fields = multer::Multipart::new(stream::iter([Ok::<_, Infallible>(form)]), boundary);
        let mut form = Self { images: Vec::new(), steps: Vec::new(), output: Output::default() };
        while let Some(field) = block_on(fields.next_field()).map_err(Refusal::failed)? {
            let name = field.name().unwrap_or_default().to_owned();
            let bytes = block_on(field.bytes()).map_err(Refusal::failed)?;
            let text = || String::from_utf8_lossy(&bytes).into_owned();
            match &*name {
                "image" | "draw_image" => form.images.push(bytes.into()),
                "text_input" | "draw_text" => return Err(Refusal::unsupported("text in images")),
                "transforms" => {
                    let steps: Vec<_> = serde_json::from_slice(&bytes).map_err(Refusal::option)?;
                    form.steps = steps.into_iter().map(Step::read).collect::<Result<_>>()?;
                }
                "output_format" => form.output.format = option("format", text().into())?,
                "background" => form.output.background = option("background", text().into())?,
                "anim" => form.output.is_still = text() == "false",
                "output_quality" => {
                    let quality = text().parse().ok().filter(|it| (1.0..=100.0).contains(it));
                    let refusal = || Refusal::option(format!("quality: {} is not from 1 to 100", text()));
                    form.output.quality = Some(quality.ok_or_else(refusal)?);
                }
                _ => {}
            }
        }
        if form.images.is_empty() { Err(Refusal::not_an_image("no image was sent")) } else { Ok(form) }
    }
}

fn option<T: DeserializeOwned>(name: &str, value: Value) -> Result<T> {
    serde_json::from_value(value).map_err(|error| Refusal::option(format!("{name}: {error}")))
}

/// Reads each field alone first, so that an error names its own.
fn options<T: DeserializeOwned>(mut fields: Map<String, Value>) -> Result<T> {
    // JSON has null for a number that the caller failed to parse.
    fields.retain(|_, value| !value.is_null());
    for (name, value) in &fields {
        option::<T>(name, Map::from_iter([(name.clone(), value.clone())]).into())?;
    }
    option("options", fields.into())
}

impl Step {
    fn read(fields: Map<String, Value>) -> Result<Self> {
        let index = |name| fields.get(name).and_then(Value::as_u64).map(|index| index as usize);
        Ok(match index("drawImageIndex").zip(index("targetImageIndex")) {
            Some((overlay, target)) => Self::Draw { overlay, target, options: options(fields)? },
            None => Self::Transform(index("imageIndex").unwrap_or(0), options(fields)?),
        })
    }
}
