//! The answer to a message whose handler leaves work behind.

use leasehold_testbed::Script;

use super::{Courier, Office};

/// Each row has a handler's name, and how the answer to its message begins.
async fn check(rows: &[(&str, &str)]) {
    let office = Office::open().await;
    office.fleet.deploy(Script::new("later", include_str!("later_work.js")).object("AGENTS", "Agent")).await;
    office.add_rule("help@example.com", "later").await.ok();
    let mut courier = Courier::at(office.doors[0], "LHLO mx").await;
    for (subject, answer) in rows {
        println!("A handler that {subject}");
        courier.bring(&["help@example.com"], subject, "Hello").await;
        courier.hear(answer).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn mail_is_accepted_only_once_its_later_work_has_ended_with_no_forward_lost() {
    check(&[
        ("fails before the return", "451"),
        ("fails and is only logged", "451"),
        ("fails with nobody waiting", "451"),
        ("fails and is reported slowly", "451"),
        ("fails among settled work", "451"),
        ("fails and is logged with nobody waiting", "451"),
        ("begins and fails after the return", "451"),
        ("fails in imported work", "451"),
        ("chains one that fails, with nobody waiting", "451"),
        ("rejects later", "550 5.7.1 Gone"),
        ("reads later", "550 5.7.1 Hello"),
        ("fails in other work", "250"),
    ])
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn no_way_of_catching_its_error_hides_a_failed_forward() {
    check(&[
        ("lends it to an object", "451"),
        ("is slow, and only reports it", "451"),
        ("is slow, and leaves it to a helper", "451"),
        ("awaits it and catches it", "451"),
        ("awaits two that fail", "451"),
        ("awaits what other work logs", "451"),
        ("awaits it among others", "451"),
        ("awaits it with a time limit", "451"),
        ("awaits its helper late", "451"),
        ("awaits its catch late", "451"),
        ("awaits it through callbacks", "451"),
        ("awaits it through callbacks, and works on", "451"),
        ("awaits it with no stack traces", "451"),
        ("catches it late", "451"),
        ("catches it beside other work", "451"),
        ("gives bad headers", "451"),
    ])
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_forward_that_works_hides_no_failed_one() {
    check(&[
        ("finds one busy, and later archives it", "451"),
        ("finds one busy beside one that works", "451"),
        ("is logged beside one that works", "550 5.7.1 The message reached only some"),
        ("is logged after one that works", "550"),
        ("fails beside one that works", "550"),
        ("takes whichever works", "550"),
        ("takes the first that works", "550"),
    ])
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_second_try_or_a_second_choice_for_a_dead_address_makes_up_for_a_failed_forward() {
    check(&[
        ("tries a busy one again", "250"),
        ("falls back as Cloudflare's manual does", "250"),
        ("has a second choice", "250"),
        ("flags it, and tries another", "250"),
        ("tries another after a while", "250"),
    ])
    .await;
}
