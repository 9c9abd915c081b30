//! The manual's way to bring a Pages project.

use serde_json::Value;

use super::{Project, on_both_releases};

on_both_releases!(a_pages_project_is_deployed_as_the_manual_says);

const MANUAL: &str = include_str!("../../../../../docs/moving-in.md");
const GUARD: &str = "export const onRequest = ({ request, next }) =>
    request.url.endsWith('?key') ? next() : new Response('no', { status: 401 });";

async fn a_pages_project_is_deployed_as_the_manual_says(project: Project) {
    for (file, text) in [
        ("dist/index.html", "home"),
        ("dist/404.html", "lost"),
        ("dist/admin/plan.html", "plan"),
        ("dist/_redirects", "/old / 301"),
        ("dist/_headers", "/*\n  X-Frame-Options: DENY"),
        ("functions/admin/_middleware.js", GUARD),
        ("functions/seats/[id].js", "export const onRequestGet = ({ params }) => new Response(params.id);"),
    ] {
        project.folder.write(file, text);
    }
    let steps = MANUAL.split_once("### Pages").unwrap().1;
    let config = steps.split("```").nth(1).unwrap().trim_start_matches("json");
    project.folder.write("wrangler.json", config);
    let commands = steps.split("```").nth(3).unwrap().lines();
    for command in commands.filter_map(|line| line.strip_prefix("npx wrangler ")) {
        project.run(command).await;
    }
    let app = project.app(serde_json::from_str::<Value>(config).unwrap()["name"].as_str().unwrap());
    for (path, status, text) in [
        ("/", 200, "home"),
        ("/seats/7", 200, "7"),
        ("/admin/plan", 401, "no"),
        ("/admin/plan?key", 200, "plan"),
        ("/old", 301, ""),
        ("/nothing", 404, "lost"),
    ] {
        let answer = app.get(path).await;
        assert_eq!((answer.status.as_u16(), answer.text().as_str()), (status, text), "{path}");
    }
    assert_eq!(app.get("/").await.headers["x-frame-options"], "DENY");
}
