//! The rules for names: case, schemas, and the temporary schemas of sessions.

use tidewater_control::protocol::{
    CatalogEntry, CatalogExcerpt, ClientReply, ClientRequest, NameLookup, NameRequest, ReadTarget, ReaderId,
};
use tidewater_types::format::FormatVersion;
use tidewater_types::{Definition, JobId, NameAction, NameChange, NameScope, ObjectKind, SaveMode};

use crate::cluster::{SECOND, TestCluster};

const SESSION: &str = "tidewater_temporary_0123456789abcdef";
const CREATE_SCHEMA: NameAction = NameAction::Define { definition: Definition::Schema, replaces: false };
const DROP_SCHEMA: NameAction = NameAction::Drop { kind: ObjectKind::Schema, cascades: true };

fn changes(cluster: &mut TestCluster, name: &str, action: NameAction, scope: NameScope) -> bool {
    let change = NameChange { name: name.into(), action };
    let request = NameRequest {
        id: JobId(cluster.next_id()),
        as_of: cluster.cluster_status().as_of,
        change,
        scope,
        finishes: None,
    };
    cluster.request(ClientRequest::ChangeName(request.into())) == ClientReply::Done
}

fn saves(cluster: &mut TestCluster, name: &str, mode: SaveMode, scope: NameScope) -> bool {
    let (id, manifest) = cluster.upload(1);
    cluster.request(ClientRequest::Publish { id, name: Some(name.into()), manifest, mode, scope })
        == ClientReply::Done
}

fn resolve(cluster: &mut TestCluster, session: Option<&str>, name: &str) -> CatalogExcerpt {
    let lookup = NameLookup { session: session.map(String::from), names: vec![name.into()] };
    let ClientReply::Resolved(excerpt) = cluster.request(ClientRequest::Resolve(lookup)) else { panic!() };
    excerpt
}

#[test]
fn the_name_of_an_expired_temporary_table_never_means_a_lasting_one() {
    let mut cluster = TestCluster::new(3);
    let own = format!("{SESSION}.t");
    assert!(changes(&mut cluster, SESSION, CREATE_SCHEMA, NameScope::Either));
    assert!(saves(&mut cluster, &own, SaveMode::Create, NameScope::OwnSchema));
    cluster.put("t", 1);
    cluster.run_for(590 * SECOND);
    assert_eq!(
        resolve(&mut cluster, Some(SESSION), "T").resolve(Some(SESSION), "T").unwrap().unwrap().0,
        own
    );
    assert_eq!(resolve(&mut cluster, None, &own).resolve(None, &own), Ok(None));
    cluster.run_for(30 * SECOND);
    cluster.request(ClientRequest::KeepSchema(SESSION.into()));
    let expired = resolve(&mut cluster, Some(SESSION), "t").resolve(Some(SESSION), "t").unwrap_err();
    assert!(expired.message.contains("dropped this session's temporary tables"), "{expired}");
    assert!(!saves(&mut cluster, &own, SaveMode::Create, NameScope::OwnSchema));
    assert!(cluster.open("t").is_some());
}

#[test]
fn an_older_catalog_keeps_every_table_whatever_its_name() {
    let mut cluster = TestCluster::of_format(3, FormatVersion(12));
    let names = ["tidewater_temporary_x.t", &format!("{SESSION}.t"), "t", "T", "Sales.2027"];
    names.iter().for_each(|name| _ = cluster.put(name, 1));
    assert!(changes(&mut cluster, "sales", CREATE_SCHEMA, NameScope::Either));
    cluster.run_for(660 * SECOND);
    cluster.migrate();
    for name in names {
        assert_eq!(resolve(&mut cluster, None, name).resolve(None, name).unwrap().unwrap().0, name);
        cluster.put(name, 2);
    }
    assert!(changes(&mut cluster, "sales", DROP_SCHEMA, NameScope::Either));
    cluster.run_for(660 * SECOND);
    assert_eq!(names.map(|name| cluster.open(name).map(|table| table.1.files.len())), [Some(2); 5]);
}

#[test]
fn a_new_name_is_checked_when_it_commits() {
    let mut cluster = TestCluster::new(3);
    ["é", "u", "Scans.2026"].iter().for_each(|name| _ = cluster.put(name, 1));
    assert!(!changes(&mut cluster, "scans", CREATE_SCHEMA, NameScope::Either));
    assert!(changes(&mut cluster, "s", CREATE_SCHEMA, NameScope::Either));
    let view = NameAction::Define { definition: Definition::View("SELECT 1".into()), replaces: true };
    for (name, scope) in [
        ("É", NameScope::Either),
        ("gone.t", NameScope::OwnSchema),
        ("s.t", NameScope::DefaultSchema),
        ("S.t", NameScope::Either),
    ] {
        assert!(!saves(&mut cluster, name, SaveMode::Replace, scope), "{name}");
        assert!(!changes(&mut cluster, name, view.clone(), scope), "{name}");
        assert!(!changes(&mut cluster, "u", NameAction::Rename { to: name.into() }, scope), "{name}");
    }
    assert!(changes(&mut cluster, "u", NameAction::Rename { to: "U".into() }, NameScope::DefaultSchema));
    assert!(saves(&mut cluster, "s.t", SaveMode::Create, NameScope::OwnSchema));
}

#[test]
fn a_table_opens_as_it_was_when_its_name_was_resolved() {
    let mut cluster = TestCluster::new(3);
    let first = cluster.put("t", 1);
    let excerpt = resolve(&mut cluster, None, "t");
    let Ok(Some((_, CatalogEntry::Table(state)))) = excerpt.resolve(None, "t") else { panic!() };
    assert!(saves(&mut cluster, "t", SaveMode::Append { version: state.version }, NameScope::Either));
    cluster.put("t", 3);
    let open = ClientRequest::Open { what: ReadTarget::State(state), reader: ReaderId(1) };
    let ClientReply::Opened { manifest, .. } = cluster.request(open) else { panic!() };
    assert_eq!(Vec::from_iter(manifest.files.iter().map(|file| file.id)), [first.files[0].id]);
}
