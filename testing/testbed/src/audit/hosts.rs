//! A host for each process: a network namespace, and for a node an ext4 image. They share one kernel, so they are not
//! separate machines. It needs root, in a network and a mount namespace of its own.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::net::{IpAddr, Ipv4Addr};
use std::path::{Path, PathBuf};
use std::process::Command;

use crate::{Cut, Launch, STORE, printed};

const GATEWAY: IpAddr = address(1);
pub const CLIENTS: IpAddr = address(2);
const NOWHERE: IpAddr = address(254);
const HOSTS: std::ops::Range<u8> = 10..16;

const fn address(last: u8) -> IpAddr {
    IpAddr::V4(Ipv4Addr::new(10, 9, 0, last))
}

fn last_byte(ip: IpAddr) -> u8 {
    match ip {
        IpAddr::V4(ip) => ip.octets()[3],
        IpAddr::V6(_) => unreachable!("hosts have IPv4 addresses"),
    }
}

fn name(ip: IpAddr) -> String {
    format!("host{}", last_byte(ip))
}

fn mac(ip: IpAddr) -> String {
    format!("02:00:00:00:00:{:02x}", last_byte(ip))
}

fn shell(line: &str) {
    let output = Command::new("sh").args(["-c", line]).output().expect("running a shell");
    assert!(output.status.success(), "{line}\n{}", printed(&output));
}

/// Runs `ip` commands on a host, or else beside the bridge.
fn ip(host: Option<IpAddr>, commands: &str) {
    let host = host.map(|host| format!("-n {}", name(host))).unwrap_or_default();
    shell(&format!("ip {host} -batch - <<END\n{commands}\nEND"));
}

/// With no ARP, nothing reports a dead host. Routing table 9 sends packets to a card that doesn't exist.
fn wiring(card: &str, own: IpAddr) -> String {
    let neighbours = HOSTS.map(address).chain([NOWHERE]);
    let neighbours =
        String::from_iter(neighbours.map(|it| format!("neighbour add {it} lladdr {} dev {card}\n", mac(it))));
    format!(
        "link set {card} address {} up\naddress add {own}/24 dev {card}\nlink set lo up\n\
         {neighbours}route add default via {NOWHERE} table 9\n",
        mac(own)
    )
}

pub struct Hosts {
    folder: PathBuf,
    plugged: RefCell<BTreeSet<IpAddr>>,
    /// Senders and receivers between which packets are dropped.
    cuts: RefCell<BTreeSet<(IpAddr, IpAddr)>>,
    disks: RefCell<Vec<PathBuf>>,
}

impl Hosts {
    /// Makes the bridge, on which the store and the clients are.
    pub fn prepare() {
        shell("mkdir -p /run/netns && mount -t tmpfs hosts /run/netns");
        ip(
            None,
            &format!("link add br0 type bridge\n{}address add {GATEWAY}/24 dev br0", wiring("br0", CLIENTS)),
        );
    }

    pub fn new(folder: &Path) -> Self {
        Self {
            folder: folder.into(),
            plugged: RefCell::default(),
            cuts: RefCell::default(),
            disks: RefCell::default(),
        }
    }

    /// Makes a host, and says how to start a process on it.
    pub fn add(&self, has_disk: bool) -> Launch {
        let host = address(HOSTS.start + self.plugged.borrow().len() as u8);
        self.plug(host);
        let mut launch = Launch::inside(&["nsenter", &format!("--net=/run/netns/{}", name(host))]);
        launch.host_and_gateway = Some((host, GATEWAY));
        if has_disk {
            let disk = self.disk(host);
            shell(&format!(
                "mkdir {disk} && truncate -s 2G {disk}.img && mkfs.ext4 -q -m 0 -O ^has_journal {disk}.img \
                 && mount -o loop,discard {disk}.img {disk}"
            ));
            launch.data_dir = Some(Path::new(&disk).join("data"));
            self.disks.borrow_mut().push(disk.into());
        }
        launch
    }

    fn disk(&self, host: IpAddr) -> String {
        self.folder.join(name(host)).display().to_string()
    }

    pub fn plug(&self, host: IpAddr) {
        if !self.plugged.borrow_mut().insert(host) {
            return;
        }
        let (name, bridge) = (name(host), mac(CLIENTS));
        ip(None, &format!("netns add {name}\nlink add {name} type veth peer name eth0 netns {name}"));
        let outside = [GATEWAY, CLIENTS].map(|it| format!("neighbour add {it} lladdr {bridge} dev eth0\n"));
        ip(Some(host), &(wiring("eth0", host) + &outside.concat()));
        self.cuts.borrow().iter().filter(|cut| cut.0 == host).for_each(|cut| self.route("add", *cut));
        ip(None, &format!("link set {name} master br0 up"));
    }

    /// The namespace lasts until its processes have ended, but nothing leaves it any more.
    pub fn unplug(&self, host: IpAddr) {
        if self.plugged.borrow_mut().remove(&host) {
            ip(None, &format!("link delete {0}\nnetns delete {0}", name(host)));
        }
    }

    fn route(&self, verb: &str, (from, to): (IpAddr, IpAddr)) {
        if from == GATEWAY {
            ip(None, &format!("rule {verb} from {from} to {to} lookup 9"));
        } else if self.plugged.borrow().contains(&from) {
            ip(Some(from), &format!("rule {verb} to {to} lookup 9"));
        }
    }

    pub fn cut(&self, one: IpAddr, cut: Cut, others: &[IpAddr]) {
        for other in others.iter().filter(|other| **other != one) {
            let other = if *other == STORE { GATEWAY } else { *other };
            let pairs: &[_] = match cut {
                Cut::Both => &[(one, other), (other, one)],
                Cut::Sending => &[(one, other)],
                Cut::Receiving => &[(other, one)],
                Cut::Dialing | Cut::Answering => panic!("a route doesn't know who opened a connection"),
            };
            let new = pairs.iter().filter(|pair| self.cuts.borrow_mut().insert(**pair));
            new.for_each(|pair| self.route("add", *pair));
        }
    }

    pub fn heal(&self) {
        self.cuts.take().into_iter().for_each(|cut| self.route("delete", cut));
    }

    pub fn freeze(&self, host: IpAddr, is_frozen: bool) {
        shell(&format!("fsfreeze --{} {}", if is_frozen { "freeze" } else { "unfreeze" }, self.disk(host)));
    }

    /// `fallocate` fails once it has taken all the room that there is.
    pub fn fill(&self, host: IpAddr) {
        shell(&format!("fallocate -l 2G {0}/ballast || test -e {0}/ballast", self.disk(host)));
    }

    pub fn make_room(&self, host: IpAddr) {
        shell(&format!("rm {}/ballast", self.disk(host)));
    }
}

impl Drop for Hosts {
    fn drop(&mut self) {
        for disk in self.disks.borrow().iter() {
            // It is seldom frozen, so the first usually fails.
            drop(Command::new("fsfreeze").arg("--unfreeze").arg(disk).output());
            drop(Command::new("umount").arg("--lazy").arg(disk).output());
        }
    }
}
