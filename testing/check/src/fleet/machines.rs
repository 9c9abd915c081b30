//! The list of a fleet's machines: `ROLE REGION HOST [PORT]` on each line. A host may have several roles.

use std::collections::BTreeSet;
use std::net::{SocketAddr, ToSocketAddrs};

use anyhow::{Context, Result, anyhow, bail, ensure};
use clap::ValueEnum;
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, ValueEnum, Serialize, Deserialize)]
pub enum Role {
    /// The MinIO with the control bucket
    Control,
    /// A MinIO for the logs of its region's nodes
    Store,
    Coordinator,
    Node,
    /// A node that joins later. Clients don't enter at it
    Spare,
    Client,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Machine {
    pub role: Role,
    pub region: String,
    pub host: String,
    /// The first of three, in place of its role's usual ones.
    first_port: Option<u16>,
}

#[derive(Clone, Debug)]
pub struct Machines(Vec<Machine>);

impl Machine {
    /// Of its main service.
    pub fn port(&self) -> u16 {
        self.first_port.unwrap_or(match self.role {
            Role::Control => 9000,
            Role::Store => 9001,
            Role::Coordinator => 8789,
            Role::Node | Role::Spare => 8787,
            Role::Client => 8790,
        })
    }

    /// Of a node.
    pub fn admin_port(&self) -> u16 {
        self.port() + 1
    }

    pub fn peer_port(&self) -> u16 {
        self.first_port.map_or(if self.role == Role::Coordinator { 7001 } else { 7000 }, |first| first + 2)
    }

    pub fn admin_url(&self) -> String {
        format!("http://{}:{}", self.host, self.admin_port())
    }

    pub fn address(&self) -> Result<SocketAddr> {
        let found = (self.host.as_str(), self.port()).to_socket_addrs().ok().and_then(|mut all| all.next());
        found.with_context(|| format!("cannot resolve {}", self.host))
    }
}

impl Machines {
    /// For clap.
    pub fn read(path: &str) -> Result<Self, String> {
        let text = std::fs::read_to_string(path).map_err(|error| error.to_string())?;
        Self::parse(&text).map_err(|error| format!("{error:#}"))
    }

    pub fn parse(text: &str) -> Result<Self> {
        let mut machines = Vec::new();
        for (number, line) in (1..).zip(text.trim_start_matches('\u{feff}').lines()) {
            let words: Vec<_> = line.split_whitespace().take_while(|word| !word.starts_with('#')).collect();
            let (role, region, host, port) = match words[..] {
                [] => continue,
                [role, region, host] => (role, region, host, None),
                [role, region, host, port] => (role, region, host, Some(port)),
                _ => bail!("line {number} is not ROLE REGION HOST"),
            };
            let first_port = port.map(|text| {
                let port = text.parse().ok().filter(|port| (1..u16::MAX - 1).contains(port));
                port.with_context(|| format!("line {number}: {text:?} is no port"))
            });
            let machine = Machine {
                role: Role::from_str(role, true)
                    .map_err(|_| anyhow!("line {number}: {role:?} is no role"))?,
                region: region.into(),
                host: host.into(),
                first_port: first_port.transpose()?,
            };
            ensure!(!machines.contains(&machine), "line {number} repeats an earlier one");
            machines.push(machine);
        }
        let machines = Self(machines);
        ensure!(machines.with(Role::Node).count() > 0, "it lists no node");
        Ok(machines)
    }

    pub fn hosts(&self) -> BTreeSet<&str> {
        self.0.iter().map(|machine| &*machine.host).collect()
    }

    /// Each of a host's roles.
    pub fn on<'a>(&'a self, host: &'a str) -> impl Iterator<Item = &'a Machine> + Clone {
        self.0.iter().filter(move |machine| machine.host == host)
    }

    pub fn with(&self, role: Role) -> impl Iterator<Item = &Machine> + Clone {
        self.0.iter().filter(move |machine| machine.role == role)
    }

    pub fn in_region<'a>(&'a self, role: Role, region: &'a str) -> impl Iterator<Item = &'a Machine> + Clone {
        self.with(role).filter(move |machine| machine.region == region)
    }

    pub fn find(&self, role: Role, host: &str) -> Result<&Machine> {
        self.with(role)
            .find(|machine| machine.host == host)
            .with_context(|| format!("{host} is not listed as a {role:?}"))
    }

    /// Those that have nodes, in the file's order. Tenants are dealt out over them.
    pub fn regions(&self) -> Vec<String> {
        self.with(Role::Node).fold(Vec::new(), |mut regions, node| {
            regions.extend((!regions.contains(&node.region)).then(|| node.region.clone()));
            regions
        })
    }

    pub fn api_urls(&self) -> Vec<String> {
        self.with(Role::Node).map(|node| node.admin_url() + "/client/v4").collect()
    }

    /// The region's nodes take turns at its stores. With no store there, logs go in the control bucket.
    pub fn log_store<'a>(&'a self, node: &'a Machine) -> Option<&'a Machine> {
        let mut nodes =
            self.in_region(Role::Node, &node.region).chain(self.in_region(Role::Spare, &node.region));
        self.in_region(Role::Store, &node.region).cycle().nth(nodes.position(|other| other == node)?)
    }

    /// The hosts whose tenants live in a client's region, out of all that `populate` printed.
    pub fn hosts_for(&self, client: &Machine, hosts: Vec<String>) -> Result<Vec<String>> {
        let regions = self.regions();
        let index = regions.iter().position(|region| *region == client.region);
        let index = index.with_context(|| format!("{} has no node", client.region))?;
        Ok(hosts.into_iter().skip(index).step_by(regions.len()).collect())
    }

    /// A region's part of the load follows its nodes, and its clients share that evenly.
    pub fn share_of(&self, client: &Machine) -> f64 {
        let count = |role| self.in_region(role, &client.region).count() as f64;
        count(Role::Node) / self.with(Role::Node).count() as f64 / count(Role::Client)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LIST: &str =
        "\u{feff}# two regions\r\nstore east s1\r\nstore east s2 # new\r\n\r\nNode\teast n1\nnode east n2
        node east n3\nnode west n4\nspare east n5\nclient east c1\nclient east c2\nclient west c3";

    #[test]
    fn nodes_share_their_regions_stores_and_clients_share_the_load() {
        let machines = Machines::parse(LIST).unwrap();
        let nodes = machines.with(Role::Node).chain(machines.with(Role::Spare));
        let stores: Vec<_> =
            nodes.map(|node| machines.log_store(node).map_or("", |store| &store.host)).collect();
        assert_eq!(stores, ["s1", "s2", "s1", "", "s2"]);
        let shares: Vec<_> = machines.with(Role::Client).map(|client| machines.share_of(client)).collect();
        assert_eq!(shares, [0.375, 0.375, 0.25]);
        let (west, hosts) =
            (machines.find(Role::Client, "c3").unwrap(), ["a", "b", "c", "d"].map(String::from));
        assert_eq!(machines.hosts_for(west, hosts.into()).unwrap(), ["b", "d"]);
    }

    #[test]
    fn a_bad_line_is_named() {
        for (text, cause) in [
            ("\nnode east", "line 2"),
            ("nod east a", "no role"),
            ("node e a\nnode e a", "repeats"),
            ("node east a 65535", "no port"),
            ("", "no node"),
        ] {
            assert!(Machines::parse(text).unwrap_err().to_string().contains(cause), "{text}");
        }
    }
}
