//! The calls of a REST catalog that list its namespaces and tables, and that create, drop or rename one without a commit.

use std::cell::Cell;

use futures::{StreamExt, TryStreamExt, stream};
use iceberg::spec::TableMetadataRef;
use reqwest::{Method, StatusCode};
use serde_json::{Map, Value, json};
use tidewater_types::{Cause, Failure, FailureKind};

use super::rest::{CallError, CommitReply, RestCatalog, RestTable, Session, parse_json};

/// These end a listing that never would.
const MAX_PAGES: usize = 10_000;
const MAX_NAMESPACES: usize = 10_000;
const CONCURRENT_LOADS: usize = 8;
/// A VACUUM of each table in a large catalog must not load all the others.
const MAX_DISTANT_TABLES: usize = 1000;

impl RestCatalog {
    /// The levels of a nested one have dots between them.
    pub(crate) fn namespaces(&self) -> Result<Vec<String>, Failure> {
        self.namespaces_except(|_| false)
    }

    /// Leaves out those whose listing fails with an error that `is_skipped`.
    fn namespaces_except(&self, is_skipped: fn(&CallError) -> bool) -> Result<Vec<String>, Failure> {
        self.call("list its namespaces", async |session: &Session| {
            let mut found = Vec::<String>::new();
            let mut parents = vec![None];
            while let Some(parent) = parents.pop() {
                if found.len() > MAX_NAMESPACES {
                    return Err(CallError::BadReply("it has over 10,000 namespaces"));
                }
                let query = Vec::from_iter(
                    parent.iter().map(|name: &String| ("parent", name.replace('.', "\u{1F}"))),
                );
                let children = match session.list(session.url("namespaces"), query, "namespaces").await {
                    // Not every catalog has nested namespaces.
                    Err(error) if parent.is_some() && error.is_unsupported() || is_skipped(&error) => {
                        Vec::new()
                    }
                    children => children?,
                };
                for levels in
                    children.into_iter().filter_map(|it| serde_json::from_value::<Vec<String>>(it).ok())
                {
                    let name = levels.join(".");
                    if !levels.iter().any(|level| level.contains('.')) && !found.contains(&name) {
                        parents.push(Some(name.clone()));
                        found.push(name);
                    }
                }
            }
            Ok(found)
        })
    }

    pub(crate) fn tables(&self, namespace: &str) -> Result<Vec<String>, Failure> {
        let list = async |session: &Session| {
            session.list(session.tables_url(namespace), Vec::new(), "identifiers").await
        };
        let tables = self.call(&format!("list the tables of {namespace}"), list)?;
        Ok(tables.iter().filter_map(|table| Some(table["name"].as_str()?.into())).collect())
    }

    pub(crate) fn create_namespace(&self, namespace: &str) -> Result<bool, Failure> {
        let request = json!({"namespace": Vec::from_iter(namespace.split('.')), "properties": {}});
        self.change_namespace(
            &format!("create the namespace {namespace}"),
            StatusCode::CONFLICT,
            async |session| session.change(Method::POST, session.url("namespaces"), Some(&request)).await,
        )
    }

    pub(crate) fn drop_namespace(&self, namespace: &str) -> Result<bool, Failure> {
        self.change_namespace(
            &format!("drop the namespace {namespace}"),
            StatusCode::NOT_FOUND,
            async |session| session.change(Method::DELETE, session.namespace_url(namespace), None).await,
        )
    }

    /// Returns false if the catalog answers that there is `nothing_to_do`. After a try that was not confirmed, no refusal shows
    /// that nothing was changed, so a failure has the kind `Faults`. Its cause is then `Exists` if nothing is left to do.
    fn change_namespace(
        &self,
        task: &str,
        nothing_to_do: StatusCode,
        send: impl AsyncFn(&Session) -> Result<Vec<u8>, CallError>,
    ) -> Result<bool, Failure> {
        let may_be_applied = Cell::new(false);
        let outcome = self.call(task, async |session: &Session| match send(session).await {
            Ok(_) => Ok(true),
            Err(CallError::Status(status, _)) if status == nothing_to_do => Ok(false),
            Err(error @ CallError::Status(StatusCode::TOO_MANY_REQUESTS, _)) => Err(error),
            Err(error) => {
                may_be_applied.set(may_be_applied.get() || error.is_transient());
                Err(error)
            }
        });
        match outcome {
            Ok(false) if may_be_applied.get() => {
                let why = format!(
                    "the catalog did not confirm a request to {task}, and that has been done since, by it or by another"
                );
                Err(Failure::new(FailureKind::Faults, why).because(Cause::Exists))
            }
            Err(failure) if may_be_applied.get() => Err(Failure::new(FailureKind::Faults, failure.message)),
            outcome => outcome,
        }
    }
}

impl RestTable {
    fn namespace_url(&self, session: &Session) -> String {
        session.namespace_url(self.name.rsplit_once('.').unwrap_or_default().0)
    }

    /// Loads the catalog's other entries that have this UUID, among those that the caller may see. It looks at all tables of its own
    /// namespace, and at [`MAX_DISTANT_TABLES`] of the others, starting with those that have its name.
    pub fn other_entries(&self, uuid: &str) -> Result<Vec<TableMetadataRef>, Failure> {
        let (own_namespace, own) = super::catalog::split_name(&self.name)?;
        let mut namespaces = self.catalog.namespaces_except(|it| is_hidden(it) || it.is_unsupported())?;
        remove_own(&mut namespaces, own_namespace, |it| it);
        namespaces.push(own_namespace.into());
        // Any other error may hide an entry, and so fails the VACUUM if it lasts.
        let is_skipped = |namespace: &str, error: &CallError| {
            is_hidden(error) || namespace != own_namespace && error.is_unsupported()
        };
        let failed = Cell::new(None);
        let task = format!("look for other entries of {}", self.name);
        let entries = self.catalog.call(&task, async |session: &Session| {
            failed.set(None);
            let list = async |namespace: &String| {
                let listed =
                    match session.list(session.tables_url(namespace), Vec::new(), "identifiers").await {
                        Err(error) if is_skipped(namespace, &error) => Vec::new(),
                        listed => listed?,
                    };
                let names = listed.iter().filter_map(|it| it["name"].as_str());
                Ok(Vec::from_iter(names.map(|name| (namespace.clone(), name.to_owned()))))
            };
            let listed = stream::iter(&namespaces).map(list).buffered(CONCURRENT_LOADS).try_concat().await?;
            let (mut near, mut distant): (Vec<_>, Vec<_>) =
                listed.into_iter().partition(|it| it.0 == own_namespace);
            remove_own(&mut near, own, |(_, name)| name);
            distant.sort_by_key(|(_, name)| !name.eq_ignore_ascii_case(own));
            distant.truncate(MAX_DISTANT_TABLES);
            let if_same = async |(namespace, name): (String, String)| {
                let entry = Self { name: format!("{namespace}.{name}"), ..self.clone() };
                match session
                    .send(session.client.get(entry.url(session)).query(&[("snapshots", "refs")]))
                    .await
                {
                    Err(error) if is_skipped(&namespace, &error) => Ok(None),
                    Err(error) => {
                        failed.set(Some(entry.name));
                        Err(error)
                    }
                    Ok(reply) => Ok((parse_json(&reply)?["metadata"]["table-uuid"] == uuid).then_some(entry)),
                }
            };
            stream::iter(near.into_iter().chain(distant))
                .map(if_same)
                .buffered(CONCURRENT_LOADS)
                .try_collect()
                .await
        });
        let entries: Vec<Option<Self>> = entries.map_err(|failure| match failed.take() {
            Some(name) => failure.reworded(format!("{failure}, at the table {name}")),
            None => failure,
        })?;
        entries.iter().flatten().filter_map(|entry| entry.load(None).transpose()).collect()
    }

    /// Returns null if there is no such namespace, or if the catalog keeps no properties for one.
    pub fn namespace_properties(&self) -> Result<Value, Failure> {
        self.catalog.call(&format!("load the namespace of {}", self.name), async |session: &Session| {
            match session.send(session.client.get(self.namespace_url(session))).await {
                Err(error) if error.is_unsupported() => Ok(Value::Null),
                reply => Ok(parse_json(&reply?)?["properties"].take()),
            }
        })
    }

    /// Does nothing in a catalog that keeps no properties for a namespace.
    pub fn set_namespace_properties(&self, properties: Map<String, Value>) -> Result<(), Failure> {
        self.update_namespace(properties.into(), CallError::is_unsupported)
    }

    /// Sends the property once, and accepts any answer.
    pub fn offer_namespace_property(&self, key: &str, value: &str) -> Result<(), Failure> {
        self.update_namespace(json!({key: value}), |_| true)
    }

    fn update_namespace(
        &self,
        properties: Value,
        is_accepted: fn(&CallError) -> bool,
    ) -> Result<(), Failure> {
        let request = json!({"updates": properties, "removals": []});
        let task = format!("keep the request ids of {} in its namespace", self.name);
        self.catalog.call(&task, async |session: &Session| {
            let url = format!("{}/properties", self.namespace_url(session));
            match session.change(Method::POST, url, Some(&request)).await {
                Err(error) if is_accepted(&error) => Ok(()),
                reply => reply.map(drop),
            }
        })
    }

    /// Asks for no purge, so the table's files stay.
    pub fn drop(&self) -> Result<CommitReply, Failure> {
        let url = |session: &Session| format!("{}?purgeRequested=false", self.url(session));
        self.send_once("drop", async |session| {
            session.change(Method::DELETE, url(session), None).await.map(drop)
        })
    }

    pub fn rename(&self, to: &str) -> Result<CommitReply, Failure> {
        let identifier = |name: &str| {
            super::catalog::split_name(name).map(
                |(namespace, name)| json!({"namespace": Vec::from_iter(namespace.split('.')), "name": name}),
            )
        };
        let request = json!({"source": identifier(&self.name)?, "destination": identifier(to)?});
        self.send_once("rename", async |session| {
            session.change(Method::POST, session.url("tables/rename"), Some(&request)).await.map(drop)
        })
    }
}

fn is_hidden(error: &CallError) -> bool {
    matches!(error, CallError::Status(StatusCode::FORBIDDEN | StatusCode::NOT_FOUND, _))
}

/// A catalog that lists a name only in another case must be one that ignores case.
fn remove_own<T>(listed: &mut Vec<T>, own: &str, name_of: impl Fn(&T) -> &String) {
    let is_listed = listed.iter().any(|it| name_of(it) == own);
    listed.retain(|it| if is_listed { name_of(it) != own } else { !name_of(it).eq_ignore_ascii_case(own) });
}

impl Session {
    /// Returns the items under `key` in all the pages of a listing.
    async fn list(
        &self,
        url: String,
        query: Vec<(&str, String)>,
        key: &str,
    ) -> Result<Vec<Value>, CallError> {
        let mut items = Vec::new();
        let mut token: Option<String> = None;
        for _ in 0..MAX_PAGES {
            let page = Vec::from_iter(token.iter().map(|token| ("pageToken", token)));
            let page = parse_json(&self.send(self.client.get(&url).query(&query).query(&page)).await?)?;
            items.extend(page[key].as_array().into_iter().flatten().cloned());
            token = page["next-page-token"].as_str().filter(|it| !it.is_empty()).map(String::from);
            if token.is_none() {
                return Ok(items);
            }
        }
        Err(CallError::BadReply("its pages do not end"))
    }
}
