//! The answer to a message whose handler leaves work behind.

use leasehold_testbed::Script;

use super::{Courier, Office};

async fn start() -> (Office, Courier) {
    let office = Office::open().await;
    office.fleet.deploy(Script::new("later", include_str!("later_work.js"))).await;
    office.add_rule("help@example.com", "later").await.ok();
    let courier = Courier::at(office.doors[0], "LHLO mx").await;
    (office, courier)
}

#[tokio::test(flavor = "multi_thread")]
async fn mail_is_accepted_only_once_its_later_work_has_ended_with_no_forward_lost() {
    let (_office, mut courier) = start().await;
    for (subject, answer) in [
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
        ("tries another after a while", "250"),
        ("rejects later", "550 5.7.1 Gone"),
        ("reads later", "550 5.7.1 Hello"),
        ("catches it late", "250"),
        ("catches it beside other work", "250"),
        ("fails in other work", "250"),
    ] {
        println!("A handler that {subject}");
        courier.bring(&["help@example.com"], subject, "Hello").await;
        courier.hear(answer).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_slow_handler_that_only_logs_a_failed_forward_is_given_the_mail_again() {
    let (_office, mut courier) = start().await;
    courier.bring(&["help@example.com"], "is slow, and only reports it", "Hello").await;
    leasehold_testbed::expected_failure("\"250 ", courier.hear("451")).await;
}
