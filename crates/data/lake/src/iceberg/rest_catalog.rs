//! The calls of a REST catalog that list its namespaces and tables, and that create, drop or rename one without a commit.

use reqwest::{Method, StatusCode};
use serde_json::{Value, json};
use tidewater_types::Failure;

use super::rest::{CallError, CommitReply, RestCatalog, RestTable, Session, parse_json};

/// These end a listing that never would.
const MAX_PAGES: usize = 10_000;
const MAX_NAMESPACES: usize = 10_000;

impl RestCatalog {
    /// The levels of a nested one have dots between them.
    pub(crate) fn namespaces(&self) -> Result<Vec<String>, Failure> {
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
                    Err(error) if parent.is_some() && error.is_unsupported() => Vec::new(),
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
        self.call(&format!("create the namespace {namespace}"), async |session: &Session| {
            match session.change(Method::POST, session.url("namespaces"), Some(&request)).await {
                Err(CallError::Status(StatusCode::CONFLICT, _)) => Ok(false),
                reply => reply.map(|_| true),
            }
        })
    }

    pub(crate) fn drop_namespace(&self, namespace: &str) -> Result<bool, Failure> {
        self.call(&format!("drop the namespace {namespace}"), async |session: &Session| {
            match session.change(Method::DELETE, session.namespace_url(namespace), None).await {
                Err(CallError::Status(StatusCode::NOT_FOUND, _)) => Ok(false),
                reply => reply.map(|_| true),
            }
        })
    }
}

impl RestTable {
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
