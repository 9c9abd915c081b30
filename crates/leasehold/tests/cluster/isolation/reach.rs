//! What a process can reach, and when.

use super::*;

/// Loopback is refused in any case, so the reason shows whether an address is known as the cluster's.
#[tokio::test(flavor = "multi_thread")]
async fn coordinators_the_store_and_nodes_count_as_the_cluster_s_own() {
    let direct = Launch::direct();
    let mut fleet = Fleet::start_with(1, vec![direct.clone(), direct.clone()]).await;
    // It stands by, and starts after the nodes.
    fleet.add_coordinator(direct).await.ready().await;
    let app = fleet.deploy(unruly("app")).await.via(0);
    let own = [fleet.coordinators[1].ip, fleet.minio.address.ip(), fleet.nodes[1].ip];
    let cases = own.map(|ip| (ip, "is the cluster's own")).into_iter().chain([(own_ip(), "is not public")]);
    for (ip, reason) in cases {
        let listener = TcpListener::bind((ip, 0)).await.unwrap();
        let answer = app.get_when_served(&format!("/why/{}", listener.local_addr().unwrap())).await.text();
        assert!(answer.contains(reason), "{ip}: {answer}");
        assert!(timeout(Duration::ZERO, listener.accept()).await.is_err());
    }
}

#[tokio::test]
async fn nothing_that_an_object_sends_out_leaves_before_its_write_is_saved() {
    let fleet = Fleet::start(1, 1).await;
    let app = fleet.deploy(unruly("app")).await;
    app.get_when_served("/add").await;
    for way in ["fetch", "webSocket", "tcp", "tls"] {
        let listener = TcpListener::bind((fleet.outside, 0)).await.unwrap();
        let path = format!("/tell/{way}/{}", listener.local_addr().unwrap());
        fleet.store.treat(|_| Treatment::Reset);
        let listen = async {
            assert!(timeout(Duration::from_secs(1), listener.accept()).await.is_err(), "{way} got out");
            fleet.store.heal();
            listener.accept().await.unwrap().0.read_u8().await.unwrap();
        };
        tokio::select! {
            reply = app.get(&path) => panic!("{way} never arrived: {}", reply.text()),
            () = listen => {}
        }
    }
}

/// Runs a node in a user namespace of its own, in which no further one may be made.
#[tokio::test]
async fn a_node_that_cannot_sandbox_says_why_and_only_dev_goes_on() {
    let forbid = "echo 0 > /proc/sys/user/max_user_namespaces && exec \"$@\"";
    let launch = Launch::inside(&["unshare", "--map-root-user", "sh", "-c", forbid, "sh"]);
    let mut fleet = Fleet::empty(Minio::start().await);
    fleet.add_coordinator(Launch::default()).await;
    let node = fleet.add_node(launch.clone()).await;
    node.ended().await;
    let log = std::fs::read_to_string(&node.log).unwrap();
    assert!(log.contains("can't sandbox") && log.contains("could not create namespaces"), "{log}");

    fleet.add_node(Launch { arguments: vec!["--dev".into()], ..launch }).await.ready().await;
    assert_eq!(fleet.deploy(unruly("app")).await.get_when_served("/add").await.json(), 1);
}

/// Whoever runs the tests, this node is an ordinary user with no capabilities.
#[tokio::test]
async fn the_sandbox_needs_no_privilege() {
    let launch = Launch::inside(&["unshare", "--map-user=1000", "--map-group=1000"]);
    let fleet = Fleet::start_with(1, vec![launch]).await;
    assert_eq!(fleet.nodes[0].status_number("CapEff:"), 0);
    let app = fleet.deploy(unruly("app")).await;
    assert_eq!(app.get_when_served("/add").await.json(), 1);
    stateless_isolate(&app).await;
    let runtimes = fleet.nodes[0].runtimes();
    assert!(runtimes.len() >= 2 && runtimes.iter().all(|it| it.status_number("NoNewPrivs:") == 1));
}

#[tokio::test]
async fn a_strict_umask_keeps_no_object_from_its_restored_files() {
    let launch = Launch::inside(&["sh", "-c", "umask 077 && exec \"$@\"", "sh"]);
    let fleet = Fleet::start_with(1, vec![launch]).await;
    for (script, count) in [(unruly("app"), 1), (unruly("app").again(), 2)] {
        assert_eq!(fleet.deploy(script).await.get_when_served("/add").await.json(), count);
    }
}

#[tokio::test]
async fn a_node_and_a_coordinator_answer_only_those_who_hold_the_secret() {
    let direct = Launch::direct();
    let fleet = Fleet::start_with(1, vec![direct]).await;
    let stranger = Peers::new(Secret::generate().parse::<Secret>().unwrap(), None);
    for member in [&fleet.nodes[0], &fleet.coordinators[0]] {
        let announced = std::fs::read(member.log.with_extension("json")).unwrap();
        let announced: serde_json::Value = serde_json::from_slice(&announced).unwrap();
        let address = announced["peer_listen"].as_str().unwrap();
        assert!(client().get(format!("http://{address}/ingress/ready")).send().await.is_err());
        let refusal = stranger.reach(&address.into()).await.unwrap_err().to_string();
        assert!(refusal.contains("secret"), "{refusal}");
    }
}
