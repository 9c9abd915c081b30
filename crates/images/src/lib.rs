//! The work behind the Images binding. A picture is a stranger's input to several parsers, so a node never
//! reads one. It starts its own program in a sandbox for each job, and that calls [`serve`].
//!
//! The job comes on standard input, as the form that workerd's binding sent. Standard output gets one line and
//! then a body: a media type and the result, or the number of an error and its message.

mod adjust;
mod decode;
mod draw;
mod encode;
mod form;
mod geometry;
#[cfg(test)]
mod tests;
mod transform;

use std::io::{self, Read, Write};

use image::RgbaImage;
use serde_json::json;

use self::form::{Form, Step};

/// The hidden command. Its arguments are `info` or `transform`, and the form's boundary.
pub const COMMAND: &str = "image";
/// Of all of a picture's frames together, at every step.
const MOST_PIXELS: u64 = 50_000_000;

/// Its numbers are Cloudflare's.
#[derive(Debug)]
struct Refusal {
    code: u32,
    message: String,
}

type Result<T> = std::result::Result<T, Refusal>;

impl Refusal {
    fn option(message: impl ToString) -> Self {
        Self { code: 9401, message: message.to_string() }
    }

    fn not_an_image(message: impl ToString) -> Self {
        Self { code: 9412, message: message.to_string() }
    }

    fn unsupported(what: &str) -> Self {
        Self { code: 9520, message: format!("Leasehold does not support {what}") }
    }

    fn failed(message: impl ToString) -> Self {
        Self { code: 9523, message: message.to_string() }
    }
}

fn check_area((width, height): (u32, u32), frames: usize) -> Result<()> {
    if (u64::from(width) * u64::from(height)).saturating_mul(frames as u64) <= MOST_PIXELS {
        return Ok(());
    }
    let frames = if frames > 1 { format!(" in {frames} frames") } else { String::new() };
    let message = format!("{width} by {height} pixels{frames} is over the limit of 50 megapixels");
    Err(Refusal { code: 9413, message })
}

/// It has at least one frame, and all have the same size.
struct Picture {
    frames: Vec<RgbaImage>,
    /// How long each frame shows.
    delays_ms: Vec<u32>,
}

impl Picture {
    fn size(&self) -> (u32, u32) {
        self.frames[0].dimensions()
    }

    /// Replaces each frame with one of this size.
    fn remake(&mut self, size: (u32, u32), make: impl Fn(&RgbaImage) -> Result<RgbaImage>) -> Result<()> {
        check_area(size, self.frames.len())?;
        self.frames.iter_mut().try_for_each(|frame| make(frame).map(|new| *frame = new))
    }
}

/// Does one job.
pub fn serve(action: &str, boundary: &str) -> io::Result<()> {
    let mut form = Vec::new();
    io::stdin().read_to_end(&mut form)?;
    let (line, body) = match answer(action, boundary, form) {
        Ok((media_type, body)) => (media_type.to_owned(), body),
        Err(Refusal { code, message }) => (code.to_string(), message.into()),
    };
    let mut output = io::stdout().lock();
    writeln!(output, "{line}")?;
    output.write_all(&body)?;
    output.flush()
}

fn answer(action: &str, boundary: &str, form: Vec<u8>) -> Result<(&'static str, Vec<u8>)> {
    let form = Form::read(form, boundary)?;
    if action == "info" { Ok(("application/json", describe(&form.images[0])?.into())) } else { run(form) }
}

fn describe(file: &[u8]) -> Result<String> {
    if decode::is_svg(file) {
        return Ok(json!({ "format": "image/svg+xml" }).to_string());
    }
    let (format, (width, height)) = decode::measure(file)?;
    Ok(json!({ "format": format, "file_size": file.len(), "width": width, "height": height }).to_string())
}

fn run(Form { images, steps, output }: Form) -> Result<(&'static str, Vec<u8>)> {
    // Only the canvas may move.
    let decode = |(index, file): (usize, &Vec<u8>)| decode::decode(file, index == 0 && output.is_animated());
    let mut pictures = images.iter().enumerate().map(decode).collect::<Result<Vec<_>>>()?;
    let no_such = || Refusal::option("a step names an image that was not sent");
    for step in steps {
        match step {
            Step::Transform(index, options) => options.apply(pictures.get_mut(index).ok_or_else(no_such)?)?,
            Step::Draw { overlay, target, options } => {
                let [overlay, target] =
                    pictures.get_disjoint_mut([overlay, target]).map_err(|_| no_such())?;
                options.apply(&overlay.frames[0], target)?;
            }
        }
    }
    output.encode(pictures.swap_remove(0))
}
