use std::io::Cursor;

use image::{
    AnimationDecoder, Delay, Frame, ImageEncoder, ImageFormat, Rgba, RgbaImage,
    codecs::{gif::GifEncoder, png::PngEncoder, webp::WebPDecoder},
};
use serde_json::{Value, json};

use crate::{Result, answer};

const RED: Rgba<u8> = Rgba([255, 0, 0, 255]);
const BLUE: Rgba<u8> = Rgba([0, 0, 255, 255]);

/// Red on the left and blue on the right.
fn flag(width: u32, height: u32) -> RgbaImage {
    RgbaImage::from_fn(width, height, |x, _| if x < width / 2 { RED } else { BLUE })
}

fn png(image: &RgbaImage) -> Vec<u8> {
    let mut file = Cursor::new(Vec::new());
    image.write_to(&mut file, ImageFormat::Png).unwrap();
    file.into_inner()
}

fn ask(action: &str, fields: &[(&str, &[u8])]) -> Result<(&'static str, Vec<u8>)> {
    let part = |(name, value): &(&str, &[u8])| {
        let head = format!("--edge\r\nContent-Disposition: form-data; name=\"{name}\"\r\n\r\n");
        [head.as_bytes(), value, b"\r\n"].concat()
    };
    answer(action, "edge", fields.iter().flat_map(part).chain(*b"--edge--\r\n").collect())
}

fn convert(file: &[u8], steps: Value, format: &str) -> Result<(&'static str, Vec<u8>)> {
    let steps = steps.to_string();
    ask(
        "transform",
        &[("image", file), ("transforms", steps.as_bytes()), ("output_format", format.as_bytes())],
    )
}

fn transformed(file: &[u8], options: Value) -> RgbaImage {
    image::load_from_memory(&convert(file, json!([options]), "image/png").unwrap().1).unwrap().into_rgba8()
}

#[test]
fn each_fit_gives_its_size() {
    let file = png(&flag(80, 40));
    for (options, size) in [
        (json!({ "width": 40 }), (40, 20)),
        (json!({ "width": 160, "height": null }), (80, 40)),
        (json!({ "width": 1, "height": 1 }), (1, 1)),
        (json!({ "width": 160, "fit": "contain" }), (160, 80)),
        (json!({ "width": 40, "fit": "scale-up" }), (80, 40)),
        (json!({ "width": 100, "height": 100, "fit": "cover" }), (100, 100)),
        (json!({ "width": 60, "height": 100, "fit": "crop" }), (60, 40)),
        (json!({ "width": 30, "height": 30, "fit": "pad" }), (30, 30)),
        (json!({ "width": 7, "height": 90, "fit": "squeeze" }), (7, 90)),
        (json!({ "rotate": 90, "width": 20 }), (20, 40)),
        (json!({ "trim": { "left": 10, "height": 5 }, "border": { "width": 2 } }), (74, 9)),
    ] {
        assert_eq!(transformed(&file, options.clone()).dimensions(), size, "{options}");
    }
}

#[test]
fn no_size_or_gravity_carries_a_crop_past_the_edge() {
    let file = png(&flag(23, 7));
    for (width, height) in (1..40).flat_map(|width| [1, 3, 11, 29].map(|height| (width, height))) {
        for gravity in [json!("right"), json!("bottom"), json!({ "x": 0.7, "y": 9, "mode": "remainder" })] {
            let options =
                json!({ "width": width, "height": height, "fit": "cover", "gravity": gravity, "blur": 99 });
            assert_eq!(transformed(&file, options).dimensions(), (width, height));
        }
    }
}

#[test]
fn options_move_and_change_the_right_pixels() {
    let file = png(&flag(80, 40));
    let corner = |options| transformed(&file, options)[(0, 0)];
    assert_eq!(corner(json!({ "width": 5, "height": 10, "fit": "cover", "gravity": "left" })), RED);
    assert_eq!(corner(json!({ "width": 5, "height": 10, "fit": "cover", "gravity": "right" })), BLUE);
    assert_eq!(corner(json!({ "flip": "h", "rotate": 90 })), BLUE);
    assert_eq!(
        corner(json!({ "width": 8, "height": 8, "fit": "pad", "background": "lime" })).0,
        [0, 255, 0, 255]
    );
    assert_eq!(corner(json!({ "saturation": 0 })).0, [54, 54, 54, 255]);
    assert_eq!(corner(json!({ "brightness": 0.5, "sharpen": 1 })).0, [128, 0, 0, 255]);
    assert!((64..192).contains(&transformed(&file, json!({ "blur": 10 }))[(40, 20)][0]));
}

#[test]
fn an_overlay_is_transformed_and_then_placed() {
    let steps = br#"[{"imageIndex":1,"width":2},{"drawImageIndex":1,"targetImageIndex":0,"right":1,"top":0,"repeat":"y"}]"#;
    let [canvas, overlay] = [RED, BLUE].map(|color| png(&RgbaImage::from_pixel(4, 4, color)));
    let fields =
        [("image", &canvas[..]), ("draw_image", &overlay), ("transforms", steps), ("output_format", b"rgba")];
    assert_eq!(
        ask("transform", &fields).unwrap().1,
        [RED, BLUE, BLUE, RED].map(|it| it.0).concat().repeat(4)
    );
}

#[test]
fn each_format_is_written_under_its_true_type_and_read_again() {
    let file = png(&flag(64, 32));
    for (asked, given) in
        [("jpeg", "jpeg"), ("png", "png"), ("gif", "gif"), ("webp", "webp"), ("avif", "webp")]
    {
        let (media_type, made) = convert(&file, json!([]), &format!("image/{asked}")).unwrap();
        assert_eq!(media_type, format!("image/{given}"));
        let info: Value = serde_json::from_slice(&ask("info", &[("image", &made)]).unwrap().1).unwrap();
        assert_eq!(info, json!({ "format": media_type, "file_size": made.len(), "width": 64, "height": 32 }));
        let [red, _, blue, _] = transformed(&made, json!({}))[(4, 4)].0;
        assert!(red > 240 && blue < 16, "{asked}");
    }
}

#[test]
fn a_photograph_is_turned_upright_and_its_colors_become_srgb() {
    let (image, mut file) = (RgbaImage::from_pixel(4, 2, Rgba([200, 100, 100, 255])), Vec::new());
    let mut encoder = PngEncoder::new(&mut file);
    let turned_right = b"MM\0*\0\0\0\x08\0\x01\x01\x12\0\x03\0\0\0\x01\0\x06\0\0\0\0\0\0";
    encoder.set_exif_metadata(turned_right.to_vec()).unwrap();
    encoder.set_icc_profile(moxcms::ColorProfile::new_display_p3().encode().unwrap()).unwrap();
    image.write_with_encoder(encoder).unwrap();
    let shown = transformed(&file, json!({}));
    assert_eq!(shown.dimensions(), (2, 4));
    assert!(shown[(0, 0)][0] > 210, "{:?}", shown[(0, 0)]);
}

#[test]
fn an_animation_keeps_its_frames() {
    let frame = |(color, ms)| {
        Frame::from_parts(RgbaImage::from_pixel(8, 8, color), 0, 0, Delay::from_numer_denom_ms(ms, 1))
    };
    let mut file = Vec::new();
    GifEncoder::new(&mut file).encode_frames([(RED, 70), (BLUE, 70), (RED, 3000)].map(frame)).unwrap();
    let (_, made) = convert(&file, json!([{ "width": 4 }]), "image/webp").unwrap();
    let frames = WebPDecoder::new(Cursor::new(made)).unwrap().into_frames().collect_frames().unwrap();
    let facts = frames.iter().map(|frame| (frame.buffer().width(), frame.delay().numer_denom_ms()));
    assert_eq!(Vec::from_iter(facts), [70, 70, 3000].map(|ms| (4, (ms, 1))));
}

#[test]
fn a_refusal_names_its_cause() {
    let file = png(&flag(80, 40));
    let huge_gif = b"GIF89a\xff\xff\xff\xff\x80\0\0\0\0\0\xff\xff\xff,\0\0\0\0\x01\0\x01\0\0\x02\x02D\x01\0;";
    for (file, options, code, words) in [
        (&b"seats"[..], json!({}), 9412, "not a JPEG"),
        (b"", json!({}), 9412, "not a JPEG"),
        (&file[..file.len() / 2], json!({}), 9412, "can't be read"),
        (b"<?xml version='1.0'?><svg/>", json!({}), 9520, "svg"),
        (huge_gif, json!({}), 9413, "65535 by 65535"),
        (&file, json!({ "width": 4_000_000_000_u32, "fit": "contain" }), 9413, "50 megapixels"),
        (&file, json!({ "width": -1 }), 9401, "width:"),
        (&file, json!({ "fit": "fill" }), 9401, "fit:"),
        (&file, json!({ "background": "sky" }), 9401, "not a color"),
        (&file, json!({ "trim": "border" }), 9401, "not detected"),
        (&file, json!({ "trim": { "left": 80 } }), 9401, "nothing"),
        (&file, json!({ "imageIndex": 1 }), 9401, "not sent"),
    ] {
        let refusal = convert(file, json!([options]), "image/png").unwrap_err();
        assert!(refusal.code == code && refusal.message.contains(words), "{options}: {refusal:?}");
    }
}
