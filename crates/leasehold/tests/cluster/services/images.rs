//! The Images binding on a cluster. What each option does is tested in the crate `images`.

use leasehold_testbed::{Cluster, Process, Scratch, Script, eventually, succeeds};
use serde_json::json;

const POSTERS: &str = r#"
// A GIF of one red pixel.
const DOT = Uint8Array.from(atob("R0lGODlhAQABAIAAAP8AAAAAACwAAAAAAQABAAACAkQBADs="), (it) => it.charCodeAt(0));
async function answer(request, env) {
  const { pathname, searchParams } = new URL(request.url), [side, blur] = ["side", "blur"].map((it) => Number(searchParams.get(it)));
  const input = request.body ?? new Blob([DOT]).stream();
  if (pathname === "/info") return Response.json(await env.IMAGES.info(input));
  let image = env.IMAGES.input(input).transform({ width: side, height: side, fit: "cover" });
  for (let round = 0; round < blur; round++) image = image.transform({ blur: 9 });
  return (await image.draw(new Blob([DOT]).stream()).output({ format: "image/webp", quality: 80 })).response();
}
export default { fetch: (request, env) => answer(request, env).catch(({ code, message }) => Response.json({ code, message }, { status: 422 })) };
"#;

fn posters() -> Script {
    Script::new("posters", POSTERS).binding(json!({ "type": "images", "name": "IMAGES" }))
}

#[tokio::test]
async fn an_image_is_resized_and_bad_input_gets_cloudflares_errors() {
    let cluster = Cluster::start(1).await;
    let config = r#"{ "name": "posters", "main": "index.js", "compatibility_date": "2026-04-01",
        "images": { "binding": "IMAGES" } }"#;
    let project = Scratch::with_files(&[("wrangler.json", config), ("index.js", POSTERS)]);
    assert!(
        !succeeds(cluster.run(&["deploy", project.path().to_str().unwrap()]).await, "").contains("(images)")
    );
    let app = cluster.app("posters");

    let poster = app.get("/?side=300").await.ok();
    assert_eq!(poster.header("content-type"), Some("image/webp"));
    let described =
        json!({ "format": "image/webp", "fileSize": poster.body.len(), "width": 300, "height": 300 });
    assert_eq!(app.post("/info", poster.body).await.ok().json(), described);

    for (refusal, code, words) in [
        (app.post("/?side=1", "no image").await, 9412, "IMAGES_TRANSFORM_ERROR 9412: the input is not"),
        (app.post("/info", vec![0; 21 << 20]).await, 9413, "20 MiB"),
        (app.get("/?side=9000").await, 9413, "50 megapixels"),
        (app.get("/?side=0").await, 9401, "nonzero"),
    ] {
        assert!(refusal.json()["code"] == code && refusal.text().contains(words), "{}", refusal.text());
    }
}

#[tokio::test]
async fn an_image_is_decoded_in_the_sandbox_and_the_end_of_its_process_costs_only_that_call() {
    let cluster = Cluster::start(1).await;
    let app = cluster.deploy(posters()).await;
    let read = |process: &Process, file| std::fs::read_to_string(format!("/proc/{}/{file}", process.pid));
    let is_job = |process: &Process| read(process, "cmdline").is_ok_and(|line| line.contains("\0image\0"));
    let examine = async {
        let job = eventually("a job runs", async || cluster.node(0).family().into_iter().find(is_job)).await;
        assert_eq!(job.status_number("Seccomp:"), 2);
        assert!(!read(&job, "environ").unwrap().contains("LEASEHOLD"));
        assert!(read(&job, "root/etc/passwd").is_err());
        job.kill();
    };
    let (cut, ()) = tokio::join!(app.get("/?side=1000&blur=5000"), examine);
    assert!(cut.json()["code"] == 9523 && cut.text().contains("signal 9"), "{}", cut.text());
    app.get("/?side=10").await.ok();
}
