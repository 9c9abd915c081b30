//! A fleet of two regions on loopback addresses, run by the commands of docs/internals/load-testing.md.

use std::process::Command;
use std::time::{Duration, UNIX_EPOCH};

use leasehold_testbed::{Child, Minio, Scratch, client, eventually, own_ip, tools};

fn command(folder: &Scratch, line: &str) -> Command {
    let programs = [tools::leasehold(), tools::minio()].map(|program| program.parent().unwrap().to_owned());
    let others = std::env::var_os("PATH").unwrap();
    let path = std::env::join_paths(programs.into_iter().chain(std::env::split_paths(&others))).unwrap();
    let (program, arguments) = line.split_once(' ').unwrap();
    let mut command = Command::new(if program == "check" {
        std::env::var("CARGO_BIN_EXE_leasehold-check").unwrap()
    } else {
        program.to_owned()
    });
    command.args(arguments.split_whitespace()).current_dir(folder).env("PATH", path);
    command.env("AWS_ACCESS_KEY_ID", Minio::ACCESS_KEY).env("AWS_SECRET_ACCESS_KEY", Minio::SECRET_KEY);
    command.env("LEASEHOLD_SECRET", "5e".repeat(32));
    command
}

async fn run(folder: &Scratch, line: &str) -> String {
    let output =
        tokio::process::Command::from(command(folder, line)).kill_on_drop(true).output().await.unwrap();
    let text = String::from_utf8(output.stdout).unwrap();
    assert!(output.status.success(), "{line}: {text}{}", String::from_utf8_lossy(&output.stderr));
    text
}

#[tokio::test]
async fn a_fleet_is_started_filled_and_loaded_and_a_lost_nodes_stall_is_timed_apart() {
    let folder = &Scratch::under("/dev/shm".as_ref());
    let [store, east, victim, west] = [(); 4].map(|()| own_ip());
    let servers = [
        ("control", "east", store, "9000/minio/health/cluster"),
        ("store", "west", store, "9001/minio/health/cluster"),
        ("coordinator", "east", store, "8789/ready"),
        ("node", "east", east, "8788/ready"),
        ("node", "west", west, "8788/ready"),
        ("node", "east", victim, "8788/ready"),
    ];
    let lines = servers.map(|(role, region, host, _)| format!("{role} {region} {host}\n"));
    folder.write("machines", lines.concat() + "client east a\nclient west b");
    let mut children = Vec::new();
    for (number, (role, _, host, ready)) in servers.into_iter().enumerate() {
        let serve = format!(
            "check serve {role} --machines machines --as {host} --data {}",
            folder.join(number.to_string()).display()
        );
        children.push(Child::spawn(&mut command(folder, &serve), &folder.join(format!("{number}.log"))));
        let ask = async || {
            client().get(format!("http://{host}:{ready}")).send().await.ok()?.error_for_status().ok()
        };
        eventually(&format!("the {role} serves"), ask).await;
    }

    run(folder, &format!("leasehold cluster-file cluster.json --admin-url http://{east}:8788")).await;
    let populate = "check populate --machines machines --tenants 4 --functions 8";
    let hosts = run(folder, &format!("{populate} --cluster cluster.json")).await;
    assert_eq!(run(folder, &format!("{populate} --list")).await, hosts);
    folder.write("hosts", hosts);
    let on_sale = "check on-sale --machines machines --hosts @hosts";
    let filled = run(folder, &format!("{on_sale} --as b --fill 5 --clients 4 --events 1 --seconds 60")).await;
    assert!(
        filled.contains("on 24 objects: no violation"),
        "four shops have a seat map and five carts each: {filled}"
    );

    let start = UNIX_EPOCH.elapsed().unwrap().as_secs() + 3;
    let load = |name| {
        format!(
            "{on_sale} --as {name} --rate 60 --steps 4=120 --seconds 16 --start-at {start} --cluster cluster.json --summary {name}.zst"
        )
    };
    let (a, b) = (load("a"), load("b"));
    let watch =
        format!("check watch --machines machines --cluster cluster.json --until {} watched", start + 22);
    let kill = async {
        tokio::time::sleep(Duration::from_secs(11)).await;
        children.pop();
    };
    tokio::join!(run(folder, &a), run(folder, &b), run(folder, &watch), kill);

    let report = run(folder, "check merge a.zst b.zst --watched watched --phases 4").await;
    eprintln!("{report}");
    let line = |start: &str| report.lines().find(|line| line.trim_start().starts_with(start)).unwrap();
    let figures: Vec<_> = line("4-16").split_whitespace().collect();
    assert!((90..150).contains(&figures[1].parse().unwrap()), "both clients' answers a second");
    assert!(figures[8].parse::<u64>().unwrap() > 0, "puts a second");
    assert!(line(&victim.to_string()).contains("stalls of 1 s or more, the longest"));
    assert!(!report.contains("not located"));
}

#[tokio::test]
async fn one_command_on_every_machine_makes_a_whole_run_and_its_table() {
    let folder = &Scratch::under("/dev/shm".as_ref());
    let hosts @ [store, first, second, spare, client] = [(); 5].map(|()| own_ip());
    let machines = format!(
        "control:east:{store} coordinator:east:{store} node:east:{first} node:east:{second} spare:east:{spare} client:east:{client}"
    );
    let faults = format!("--fault 4:start:{spare} --fault 8:kill:{second}");
    let part = async |host| {
        let load = "--tenants 6 --functions 6 --seconds 20 --load=--rate=60";
        run(
            folder,
            &format!("check fleet --as {host} --out out/{host} --data data {load} {faults} {machines}"),
        )
        .await
    };
    let printed = futures::future::join_all(hosts.map(part)).await;
    assert!(printed[4].contains("no violation"), "{printed:?}");
    assert_eq!(std::fs::read_dir(folder.join("data")).unwrap().count(), 0);

    let table = run(folder, "check table out").await;
    eprintln!("{table}");
    let rows = [
        "From 5 machines",
        "## Seconds 4 to 8",
        "| Objects: queued and running |",
        "| **In all, at the client** |",
        "| Taken by its host |",
        "| Why the last were last |",
        &format!("| A failover: seconds from the fault on {second} |"),
        "| sealed | 1 |",
        "| first call answered |",
        "no violation",
    ];
    rows.iter().for_each(|row| assert!(table.contains(row), "no {row}"));
}

#[tokio::test]
async fn the_clients_of_a_whole_run_share_one_event() {
    let folder = &Scratch::under("/dev/shm".as_ref());
    let hosts @ [store, node, first, second] = [(); 4].map(|()| own_ip());
    let machines = format!(
        "control:east:{store} coordinator:east:{store} node:east:{node} client:east:{first} client:east:{second}"
    );
    let part = async |host| {
        let load = "--one-event --seconds 13 --load=--blocks=1";
        run(folder, &format!("check fleet --as {host} --out out --data data {load} {machines}")).await
    };
    futures::future::join_all(hosts.map(part)).await;

    let table = run(folder, "check table out").await;
    eprintln!("{table}");
    let people = table.lines().find(|line| line.starts_with("| people with a place")).unwrap();
    assert!(people.ends_with(" 1000 |") && table.contains("last receiver") && table.contains("no violation"));
}
