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
        ("fails beside one that works", "451"),
        ("has a second choice", "250"),
        ("takes whichever works", "250"),
        ("takes the first that works", "250"),
        ("tries another after a while", "250"),
        ("rejects later", "550 5.7.1 Gone"),
        ("reads later", "550 5.7.1 Hello"),
        ("catches it late", "250"),
        ("catches it beside other work", "250"),
        ("fails in other work", "250"),
    ])
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_slow_handler_that_only_logs_a_failed_forward_is_given_the_mail_again() {
    check(&[("is slow, and only reports it", "451"), ("is slow, and leaves it to a helper", "451")]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_handler_that_only_flags_a_failed_forward_hears_of_it_in_time() {
    check(&[("flags it, and tries another", "250")]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_handler_that_awaits_a_failed_forward_may_forgive_it() {
    check(&[
        ("awaits two that fail", "250"),
        ("lends it to an object", "250"),
        ("awaits what other work logs", "250"),
        ("awaits a helper", "250"),
        ("awaits it among others", "250"),
        ("awaits it with a time limit", "250"),
        ("awaits its helper late", "250"),
        ("awaits its catch late", "250"),
        ("awaits it through callbacks", "250"),
        ("awaits it with no stack traces", "250"),
    ])
    .await;
}

/// The glue can't tell it from a handler that only logs the error.
#[tokio::test(flavor = "multi_thread")]
async fn a_handler_that_awaits_a_forward_through_callbacks_may_forgive_it() {
    let forgiven = check(&[("awaits it through callbacks, and works on", "250")]);
    leasehold_testbed::expected_failure("\"451 ", forgiven).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_earlier_forward_hides_no_failed_one() {
    check(&[("is logged after one that works", "451")]).await;
}

/// The glue takes the one that works for a second choice.
#[tokio::test(flavor = "multi_thread")]
async fn a_later_forward_hides_no_failed_one() {
    leasehold_testbed::expected_failure("\"250 ", check(&[("is logged beside one that works", "451")])).await;
}
