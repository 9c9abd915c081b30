use super::*;
use crate::GroupId;
use crate::service::ResourceDetail;

const A: u8 = 1;
const B: u8 = 2;

fn commit(catalog: &mut Catalog, tenant: u8, edits: Vec<Edit>) -> Result<(), Conflict> {
    let tenant = TenantId([tenant; 16]);
    catalog.commit(&Transaction { tenant, revision: catalog.revision(tenant), edits })
}

fn tenant(id: u8, name: &str) -> Edit {
    Edit::PutTenant(Tenant::new(TenantId([id; 16]), name, GroupId(0)))
}

/// Two tenants, each with one function that has the tenant's number as its id.
fn two_tenants() -> Catalog {
    let mut catalog = Catalog::default();
    for (id, name) in [(A, "a"), (B, "b")] {
        let function = Function::new(FunctionId([id; 16]), TenantId([id; 16]), "shop");
        commit(&mut catalog, id, vec![tenant(id, name), Edit::PutFunction(function)]).unwrap();
    }
    catalog
}

fn route(function: u8, pattern: &str) -> Edit {
    let scheme = Scheme::ALL.into_iter().find(|scheme| pattern.starts_with(scheme.prefix()));
    let pattern = &pattern[scheme.map_or(0, |scheme| scheme.prefix().len())..];
    let (host, path) = pattern.split_at(pattern.find('/').unwrap());
    Edit::PutRoute(Route { scheme, ..Route::new(host, path, FunctionId([function; 16])) })
}

#[test]
fn a_refused_transaction_changes_nothing() {
    let mut catalog = two_tenants();
    let before = catalog.clone();
    let stale = Transaction { tenant: TenantId([A; 16]), revision: 0, edits: vec![route(A, "x.com/*")] };
    assert_eq!(catalog.commit(&stale), Err(Conflict::Stale));
    let taken = commit(&mut catalog, A, vec![route(A, "x.com/*"), tenant(A, "b")]);
    assert_eq!(taken, Err(Conflict::Taken("b".into())));
    assert_eq!(catalog, before);
}

#[test]
fn tenants_never_share_a_host() {
    for (first, second, shared) in [
        ("x.com/a", "x.com/b", true),
        ("*.x.com/*", "a.b.x.com/*", true),
        ("*.x.com/*", "*.b.x.com/*", true),
        ("*.x.com/*", "*x.com/*", true),
        ("*.x.com/a", "*.x.com/b", true),
        ("*x.com/*", "x.com/*", true),
        ("*.x.com/*", "x.com/*", false),
        ("*x.com/*", "ax.com/*", false),
        ("x.com/*", "a.x.com/*", false),
        ("*/*", "x.com/*", false),
    ] {
        for (first, second) in [(first, second), (second, first)] {
            let mut catalog = two_tenants();
            commit(&mut catalog, A, vec![route(A, first)]).unwrap();
            commit(&mut catalog.clone(), A, vec![route(A, second)]).unwrap();
            let outcome = commit(&mut catalog, B, vec![route(B, second)]);
            assert_eq!(outcome.is_err(), shared, "{first} then {second}");
        }
    }
}

#[test]
fn the_most_specific_route_wins() {
    let mut catalog = two_tenants();
    let patterns = ["*.x.com/*", "a.x.com/api*", "a.x.com/api/v1/*", "a.x.com/api", "y.com/only", "*/*"];
    commit(&mut catalog, A, patterns.map(|pattern| route(A, pattern)).into()).unwrap();
    for (host, path, expected) in [
        ("a.x.com", "/api", Some("a.x.com/api")),
        ("a.x.com", "/api?page=2", Some("a.x.com/api*")),
        ("a.x.com", "/api/v1/seats", Some("a.x.com/api/v1/*")),
        ("a.x.com", "/", Some("*.x.com/*")),
        ("x.com", "/", Some("*/*")),
        ("y.com", "/other", None),
    ] {
        let found = catalog.route(Scheme::Http, host, path).map(ToString::to_string);
        assert_eq!(found.as_deref(), expected, "{host}{path}");
    }
}

#[test]
fn a_route_takes_only_its_scheme_and_every_spelling_of_its_path() {
    let mut catalog = two_tenants();
    let patterns = ["http://x.com/*", "https://x.com/pay*", "x.com/café*", "x.com/a%2fb", "x.com/pb*"];
    commit(&mut catalog, A, patterns.map(|pattern| route(A, pattern)).into()).unwrap();
    for (scheme, path, expected) in [
        (Scheme::Http, "/pay/now", Some("http://x.com/*")),
        (Scheme::Https, "/pay/now", Some("https://x.com/pay*")),
        (Scheme::Https, "/paz", None),
        (Scheme::Https, "/%63af%c3%A9/menu", Some("x.com/café*")),
        (Scheme::Http, "/café", Some("x.com/café*")),
        (Scheme::Https, "/a%2Fb", Some("x.com/a%2fb")),
        (Scheme::Https, "/a/b", None),
    ] {
        let found = catalog.route(scheme, "x.com", &respelt(path)).map(ToString::to_string);
        assert_eq!(found.as_deref(), expected, "{scheme:?} {path}");
    }
}

#[test]
fn a_claim_asks_about_each_host_once_however_many_routes_there_are() {
    let (mut routes, function) = (Routes::default(), FunctionId([A; 16]));
    for n in 0..1000 {
        routes.insert(Route::new(format!("h{}.a.a.a.x.com", n % 10), format!("/{n}*"), function));
    }
    let wanted = ["*.x.com", "*.a.x.com", "*a.a.x.com", "h1.a.a.a.x.com"].map(Hosts).repeat(250);
    let asked = std::cell::Cell::new(0);
    assert_eq!(routes.contested(wanted.into_iter(), |_| asked.replace(asked.get() + 1) < 0), None);
    assert_eq!(asked.get(), 10);
}

#[test]
fn a_tenant_from_before_grants_keeps_exactly_the_hosts_that_it_had() {
    let mut catalog = two_tenants();
    commit(&mut catalog, A, ["x.com/a", "*.y.com/*", "y.com/", "*/*"].map(|it| route(A, it)).into()).unwrap();
    let domains = catalog.domains_of(catalog.tenant_named("a").unwrap());
    for hosts in ["x.com", "*y.com", "a.y.com", "*.a.y.com"] {
        assert!(domains.include(Hosts(hosts)), "{hosts}");
    }
    for hosts in ["a.x.com", "*x.com", "ay.com", "z.com"] {
        assert!(!domains.include(Hosts(hosts)), "{hosts}");
    }
    assert!(!domains.include_unclaimed());
}

#[test]
fn a_deleted_route_frees_its_host() {
    let mut catalog = two_tenants();
    commit(&mut catalog, A, vec![route(A, "*.x.com/*")]).unwrap();
    assert_eq!(catalog.routes_of(FunctionId([A; 16])).count(), 1);
    commit(
        &mut catalog,
        A,
        vec![Edit::DeleteRoute { host: "*.x.com".into(), path: "/*".into(), scheme: None }],
    )
    .unwrap();
    assert_eq!(catalog.routes_of(FunctionId([A; 16])).count(), 0);
    commit(&mut catalog, B, vec![route(B, "a.x.com/*")]).unwrap();
}

#[test]
fn a_catalog_reads_back_with_its_indexes() {
    let mut catalog = two_tenants();
    commit(&mut catalog, A, vec![route(A, "*.x.com/*")]).unwrap();
    let read: Catalog = serde_json::from_slice(&serde_json::to_vec(&catalog).unwrap()).unwrap();
    assert_eq!(read, catalog);
}

#[test]
fn on_one_domain_a_longer_path_beats_a_plain_host() {
    let mut catalog = two_tenants();
    commit(&mut catalog, A, ["x.com/*", "*x.com/*", "*x.com/api/*"].map(|it| route(A, it)).into()).unwrap();
    for (path, expected) in [("/api/seats", "*x.com/api/*"), ("/about", "x.com/*")] {
        assert_eq!(catalog.route(Scheme::Http, "x.com", path).unwrap().to_string(), expected);
    }
}

#[test]
fn the_indexes_of_namespaces_follow_renames_transfers_and_deletions() {
    let (mut catalog, tenant) = (two_tenants(), TenantId([A; 16]));
    let before = catalog.clone();
    let put = |id, name: &str, detail| {
        Edit::PutNamespace(Namespace {
            id: NamespaceId([id; 16]),
            tenant,
            name: name.into(),
            created_ms: 0,
            detail,
        })
    };
    let class_of = |function| Detail::Durable { function: FunctionId([function; 16]), sql: true };
    for edit in [
        put(1, "Old", class_of(7)),
        put(
            2,
            "New",
            Detail::Resource(ResourceDetail {
                alias: Some("abroad".into()),
                ..ResourceDetail::new(Kind::numbered(1))
            }),
        ),
        put(1, "New", class_of(8)),
    ] {
        catalog.apply(edit);
    }
    let called = |name| Vec::from_iter(catalog.namespaces_called(tenant, name).map(|found| found.id.0[0]));
    assert_eq!(["Old", "New", "abroad"].map(called), [vec![], vec![1, 2], vec![2]]);
    assert_eq!([7, 8].map(|id| catalog.namespaces_run_by(FunctionId([id; 16])).count()), [0, 1]);
    assert_eq!(catalog.namespaces_called(TenantId([B; 16]), "New").count(), 0);
    assert_eq!(catalog.namespace_count(tenant), 2);
    (1..=2).for_each(|id| catalog.apply(Edit::DeleteNamespace(NamespaceId([id; 16]))));
    assert_eq!(catalog, before);
}

#[test]
fn objects_of_every_kind_but_two_go_with_their_namespace() {
    let lasts = |kind: &Kind| !Catalog::default().lacks(*kind, NamespaceId([1; 16]));
    assert!((0..=u8::MAX).map(Kind::numbered).filter(lasts).eq([Kind::CRON, Kind::JANITOR]));
}

#[test]
fn only_a_deletion_is_a_record_of_one_and_a_tenant_pushes_out_only_its_own() {
    let id = |number: usize| NamespaceId((number as u128).to_be_bytes());
    let mut catalog = two_tenants();
    assert!(!catalog.is_deleted(id(0)));
    commit(&mut catalog, B, vec![Edit::DeleteNamespace(id(0))]).unwrap();
    let (before, last) = (catalog.clone(), deleted::KEPT_PER_TENANT + 1);
    commit(&mut catalog, A, (1..=last).map(id).map(Edit::DeleteNamespace).collect()).unwrap();
    let read: Catalog = serde_json::from_str(&serde_json::to_string(&catalog).unwrap()).unwrap();
    assert_eq!([0, 1, 2, last].map(|number| read.is_deleted(id(number))), [true, false, true, true]);
    assert!(read.deleted_since(&before).eq((2..=last).map(id)));
}

proptest::proptest! {
    #[test]
    fn exactly_the_tenants_with_a_transaction_have_changed(
        earlier in proptest::collection::vec(0..4000u16, 0..3000),
        later in proptest::collection::btree_set(0..4000u16, 0..60),
    ) {
        let id = |number: &u16| TenantId(u128::from(*number).to_be_bytes());
        let touch = |mut catalog: Catalog, tenant| {
            catalog.commit(&Transaction { tenant, revision: catalog.revision(tenant), edits: Vec::new() }).unwrap();
            catalog
        };
        let before = earlier.iter().map(id).fold(Catalog::default(), touch);
        let after = later.iter().map(id).fold(before.clone(), touch);
        assert!(after.tenants_changed_since(&before).eq(later.iter().map(id)));
    }
}
