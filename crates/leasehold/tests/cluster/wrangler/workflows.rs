//! `wrangler workflows`.

use leasehold_testbed::{Reply, client, eventually, reqwest::Method};
use serde_json::json;

use super::{Project, answering, on_both_releases};

on_both_releases!(commands);

const FLOW: &str = "import { WorkflowEntrypoint } from 'cloudflare:workers';
export class Flow extends WorkflowEntrypoint {
    async run({ payload }, step) {
        await step.do('greet', async () => `hello ${payload.name}`);
        const answer = await step.waitForEvent('ask', { type: 'answer' });
        await step.do('note', async () => `said ${answer.payload.word}`);
    }
}";

async fn commands(project: Project) {
    let mut workflow = json!({ "name": "flow", "binding": "FLOW", "class_name": "Flow" });
    project.configure("shop", json!({ "workflows": [workflow] }));
    let count = answering("(await env.FLOW.createBatch({ count: 30 })).created.length");
    project.folder.write("index.js", format!("{FLOW} {count}"));
    assert!(!project.run("deploy").await.contains("(workflow)"));
    let shows = async |command: &str, text: &str| {
        let shown = async || project.run(&format!("workflows {command}")).await.contains(text).then_some(());
        eventually(&format!("`{command}` shows {text}"), shown).await;
    };
    tokio::join!(shows("list", "shop"), shows("describe flow", "Flow"));

    project.run(r#"workflows trigger flow {"name":"you"} --id one"#).await;
    tokio::join!(
        project.refused("workflows trigger flow --id one", "already_exists"),
        project.refused("workflows instances describe flow two", "instance.not_found"),
        shows("instances describe flow latest", "hello you"),
    );
    project.run("workflows instances pause flow one").await;
    project.run(r#"workflows instances send-event flow one --type answer --payload {"word":"yes"}"#).await;
    shows("instances list flow --status paused", " one ").await;
    project.run("workflows instances resume flow one").await;
    shows("instances describe flow one", "said yes").await;
    project.run("workflows instances restart flow one").await;
    project.run("workflows instances terminate flow one").await;

    // Another function binds it, and a list goes through every partition.
    workflow["script_name"] = json!("shop");
    project.configure("front", json!({ "workflows": [workflow] }));
    project.folder.write("index.js", count);
    project.run("deploy").await;
    assert_eq!(project.served("front").await, "30");
    project.run("workflows instances terminate-all flow").await;
    shows("instances list flow --status terminated --per-page 25 --page 3", "Showing 11 instances").await;

    project.run("workflows delete flow").await;
    assert_eq!(
        Reply::to(project.account.request(&client(), Method::GET, "/workflows/flow")).await.status,
        404
    );
}
