//! Where a client is. The first of these that knows decides, so that one answer never mixes two
//! places: a trusted proxy, the operator's databases, and the node's own site.

use std::{borrow::Cow, net::IpAddr, path::PathBuf, str::FromStr};

use http::HeaderMap;
use maxminddb::{MaxMindDbError, Reader, geoip2};
use serde::{Serialize, Serializer};

/// Each field's name in `request.cf`, the header in which Cloudflare would send it to an origin,
/// and its value when it is not known.
const FIELDS: [(&str, &str, &str); 10] = [
    ("country", "cf-ipcountry", "XX"),
    ("continent", "cf-ipcontinent", "XX"),
    ("city", "cf-ipcity", "Unknown"),
    ("region", "cf-region", "Unknown"),
    ("regionCode", "cf-region-code", ""),
    ("postalCode", "cf-postal-code", ""),
    ("metroCode", "cf-metro-code", ""),
    ("timezone", "cf-timezone", "UTC"),
    ("latitude", "cf-iplatitude", "0.00000"),
    ("longitude", "cf-iplongitude", "0.00000"),
];
const EUROPEAN_UNION: [&str; 27] = [
    "AT", "BE", "BG", "CY", "CZ", "DE", "DK", "EE", "ES", "FI", "FR", "GR", "HR", "HU", "IE", "IT", "LT",
    "LU", "LV", "MT", "NL", "PL", "PT", "RO", "SE", "SI", "SK",
];

pub(crate) fn is_location_header(name: &str) -> bool {
    name.starts_with("cf-") && FIELDS.iter().any(|(_, header, _)| *header == name)
}

/// In the order of [`FIELDS`].
#[derive(Clone, Default)]
pub(crate) struct Location<'a>([Option<Cow<'a, str>>; FIELDS.len()]);

impl Location<'_> {
    pub fn country(&self) -> &str {
        self.0[0].as_deref().unwrap_or(FIELDS[0].2)
    }

    fn if_known(self) -> Option<Self> {
        self.0.iter().any(Option::is_some).then_some(self)
    }
}

impl Serialize for Location<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let fields = FIELDS.iter().zip(&self.0);
        let fields = fields.map(|((name, _, unknown), value)| (*name, value.as_deref().unwrap_or(unknown)));
        let union = EUROPEAN_UNION.contains(&self.country()).then_some(("isEUCountry", "1"));
        serializer.collect_map(fields.chain(union))
    }
}

/// One fact about the node's site, written `FIELD=VALUE`.
#[derive(Clone, Debug)]
pub struct SiteField(usize, String);

impl FromStr for SiteField {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let (name, value) = text.split_once('=').ok_or("write it as FIELD=VALUE, such as country=DE")?;
        let (name, value) = (name.trim(), value.trim());
        let index = FIELDS.iter().position(|(known, ..)| *known == name);
        let index =
            index.ok_or_else(|| format!("the fields are {}", FIELDS.map(|(name, ..)| name).join(", ")))?;
        let within = |most: f64| value.parse().is_ok_and(|degrees: f64| degrees.abs() <= most);
        let is_code = value.len() == 2 && value.bytes().all(|letter| letter.is_ascii_uppercase());
        match name {
            "latitude" if !within(90.0) => Err("a latitude is from -90 to 90, such as 50.11".into()),
            "longitude" if !within(180.0) => Err("a longitude is from -180 to 180, such as 8.68".into()),
            "country" | "continent" if !is_code => Err(format!("a {name} is two capital letters")),
            _ => Ok(Self(index, value.into())),
        }
    }
}

#[derive(Debug, thiserror::Error)]
#[error("cannot read the MaxMind database {path}: {cause}")]
pub struct DatabaseError {
    path: PathBuf,
    cause: MaxMindDbError,
}

#[derive(Default)]
pub struct Locator {
    pub(crate) asks_proxies: bool,
    databases: Vec<Reader<Vec<u8>>>,
    site: Location<'static>,
}

impl Locator {
    /// `asks_proxies` says that trusted proxies set the location headers, and drop a client's own.
    pub fn new(asks_proxies: bool, databases: &[PathBuf], site: &[SiteField]) -> Result<Self, DatabaseError> {
        let open = |path: &PathBuf| {
            Reader::open_readfile(path).map_err(|cause| DatabaseError { path: path.clone(), cause })
        };
        let databases = databases.iter().map(open).collect::<Result<_, _>>()?;
        let mut locator = Self { asks_proxies, databases, site: Location::default() };
        for SiteField(index, value) in site {
            locator.site.0[*index] = Some(value.clone().into());
        }
        Ok(locator)
    }

    /// `proxied` are the headers of a request that came through a trusted proxy.
    pub(crate) fn locate<'a>(&'a self, client: IpAddr, proxied: Option<&'a HeaderMap>) -> Location<'a> {
        let told = proxied.filter(|_| self.asks_proxies).and_then(|headers| {
            let text = |header| Some(String::from_utf8_lossy(headers.get(header)?.as_bytes()));
            Location(FIELDS.map(|(_, header, _)| text(header))).if_known()
        });
        told.or_else(|| self.records(client).find_map(|record| of_record(record).if_known()))
            .unwrap_or_else(|| Location(self.site.0.each_ref().map(|value| value.as_deref().map(Cow::from))))
    }

    /// The number and the name of the client's network.
    pub(crate) fn network(&self, client: IpAddr) -> (u32, &str) {
        let known = self.records(client).find_map(|record: geoip2::Asn| {
            Some((
                record.autonomous_system_number?,
                record.autonomous_system_organization.unwrap_or_default(),
            ))
        });
        known.unwrap_or_default()
    }

    /// A damaged record counts as a missing one.
    fn records<'a, T: serde::Deserialize<'a>>(&'a self, client: IpAddr) -> impl Iterator<Item = T> {
        self.databases.iter().filter_map(move |database| database.lookup(client).ok()?.decode().ok()?)
    }
}

fn of_record(record: geoip2::City<'_>) -> Location<'_> {
    let (region, place) = (record.subdivisions.first(), record.location);
    let degrees = |degrees: Option<f64>| degrees.map(|degrees| format!("{degrees:.5}").into());
    Location([
        record.country.iso_code.map(Cow::from),
        record.continent.code.map(Cow::from),
        record.city.names.english.map(Cow::from),
        region.and_then(|region| region.names.english).map(Cow::from),
        region.and_then(|region| region.iso_code).map(Cow::from),
        record.postal.code.map(Cow::from),
        place.metro_code.map(|code| code.to_string().into()),
        place.time_zone.map(Cow::from),
        degrees(place.latitude),
        degrees(place.longitude),
    ])
}
