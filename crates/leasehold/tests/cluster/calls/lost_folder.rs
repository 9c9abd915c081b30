//! Requests that are under way when their node's data folder goes.

use leasehold_testbed::{Fleet, Script, reqwest::Method};

const CODE: &str = "export class Room { fetch() { return new Response('reached'); } }
    export default { fetch: (request, env) => new Response(new ReadableStream({ async start(stream) {
        const say = (text) => stream.enqueue(new TextEncoder().encode(text));
        say('begun ');
        await scheduler.wait(2000);
        say(await env.ROOMS.getByName('a').fetch('http://room/').then((it) => it.text(), String));
        stream.close();
    } })) }";

#[tokio::test(flavor = "multi_thread")]
async fn a_call_reaches_its_object_after_the_callers_folder_is_deleted() {
    let fleet = Fleet::start(1, 1).await;
    let app = fleet.deploy(Script::new("late", CODE).object("ROOMS", "Room")).await;
    let answer = app.request(Method::GET, "/").send().await.unwrap();
    let folders = fleet.nodes[0].data_dir.join("processes").read_dir().unwrap().map(Result::unwrap);
    let is_a_process = |it: &std::fs::DirEntry| it.path().join("work").exists();
    let removed = folders.filter(is_a_process).map(|it| std::fs::remove_dir_all(it.path()).unwrap());
    assert!(removed.count() > 0);
    assert_eq!(answer.text().await.unwrap(), "begun reached");
}
