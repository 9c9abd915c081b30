//! Which addresses tenants' code may reach: public ones outside the cluster, and those that the
//! operator allows. It is asked about the very address that is then dialled, after name resolution.

use std::{
    net::{IpAddr, Ipv4Addr},
    str::FromStr,
    sync::LazyLock,
};

use ipnet::IpNet;
use leasehold_model::TenantId;

/// The blocks that IANA's special-purpose registries don't call globally reachable, with multicast
/// and the IPv6 blocks that tunnel to IPv4. Of IPv6, only 2000::/3 is considered at all.
static NOT_PUBLIC: LazyLock<Vec<IpNet>> = LazyLock::new(|| {
    let blocks = "0.0.0.0/8 10.0.0.0/8 100.64.0.0/10 127.0.0.0/8 169.254.0.0/16 172.16.0.0/12 192.0.0.0/24 \
        192.0.2.0/24 192.88.99.0/24 192.168.0.0/16 198.18.0.0/15 198.51.100.0/24 203.0.113.0/24 224.0.0.0/3 \
        ::/3 4000::/2 8000::/1 2001::/23 2001:db8::/32 2002::/16 3fff::/20";
    blocks.split_whitespace().map(|block| block.parse().expect("a valid block")).collect()
});

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub(super) enum Refusal {
    #[error(
        "the address is the cluster's own, and the operator has not allowed it (`leasehold tenant network grant`, or --allow-outbound)"
    )]
    Cluster,
    #[error(
        "the address is not public, and the operator has not allowed it (`leasehold tenant network grant`, or --allow-outbound)"
    )]
    NotPublic,
}

/// A network that the operator has opened to one tenant, or to all. It takes an id, since a name can pass to another tenant.
#[derive(Clone, Debug)]
pub struct Opening {
    tenant: Option<TenantId>,
    network: IpNet,
}

impl FromStr for Opening {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let (tenant, network) =
            text.split_once('=').map_or((None, text), |(tenant, rest)| (Some(tenant), rest));
        let id = |id: &str| {
            id.trim()
                .parse()
                .map_err(|_| format!("{id:?} is not a tenant's id. `leasehold tenant list` shows those"))
        };
        Ok(Self {
            tenant: tenant.map(id).transpose()?,
            network: network
                .trim()
                .parse()
                .map_err(|_| format!("{network:?} is not a network, such as 10.0.0.5/32"))?,
        })
    }
}

pub(super) struct Guard {
    pub allowed: Vec<Opening>,
}

impl Guard {
    /// `is_cluster` is asked about the address that packets end up at.
    pub fn admit(
        &self,
        tenant: TenantId,
        address: IpAddr,
        is_cluster: impl Fn(IpAddr) -> bool,
    ) -> Result<(), Refusal> {
        let address = destination(address);
        let mut openings = self.allowed.iter().filter(|opening| opening.tenant.is_none_or(|it| it == tenant));
        if openings.any(|opening| opening.network.contains(&address)) {
            Ok(())
        } else if is_cluster(address) {
            Err(Refusal::Cluster)
        } else if NOT_PUBLIC.iter().any(|network| network.contains(&address)) {
            Err(Refusal::NotPublic)
        } else {
            Ok(())
        }
    }
}

/// The IPv4 address that an IPv6 one stands for, by mapping or by NAT64.
pub(super) fn destination(address: IpAddr) -> IpAddr {
    match address {
        IpAddr::V6(v6) if v6.segments()[..6] == [0x64, 0xff9b, 0, 0, 0, 0] => {
            Ipv4Addr::from_bits(v6.to_bits() as u32).into()
        }
        _ => address.to_canonical(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn assert_admits(guard: &Guard, expected: bool, list: &str) {
        let is_cluster = |address| address == IpAddr::from([12, 0, 0, 1]);
        for address in list.split_whitespace() {
            assert_eq!(
                guard.admit(TenantId([1; 16]), address.parse().unwrap(), is_cluster).is_ok(),
                expected,
                "{address}"
            );
        }
    }

    #[test]
    fn only_public_addresses_pass() {
        let guard = Guard { allowed: Vec::new() };
        let v4 = "0.0.0.0 10.1.2.3 100.64.0.1 127.9.9.9 169.254.0.7 172.31.255.255 192.168.0.1 239.0.0.1 255.255.255.255";
        assert_admits(&guard, false, v4);
        assert_admits(&guard, false, ":: ::1 fe80::1 fd00::1 ff02::1 2001::1 2002:7f00:1:: ::127.0.0.1");
        assert_admits(&guard, false, "::ffff:127.0.0.1 ::ffff:10.0.0.1 64:ff9b::10.0.0.1 64:ff9b:1::1");
        assert_admits(
            &guard,
            true,
            "9.255.255.255 11.0.0.0 172.32.0.0 2600::1 ::ffff:11.0.0.1 64:ff9b::11.0.0.1",
        );
    }

    #[test]
    fn the_cluster_is_out_of_reach_even_on_public_addresses() {
        let guard = Guard { allowed: Vec::new() };
        assert_admits(&guard, false, "12.0.0.1 ::ffff:12.0.0.1 64:ff9b::12.0.0.1");
        assert_admits(&guard, true, "12.0.0.2");
    }

    #[test]
    fn the_operator_can_allow_a_network() {
        let guard = Guard { allowed: ["10.1.0.0/16", "12.0.0.0/8"].map(|net| net.parse().unwrap()).into() };
        assert_admits(&guard, true, "10.1.2.3 ::ffff:10.1.2.3 12.0.0.1");
        assert_admits(&guard, false, "10.2.0.0");
    }
}
