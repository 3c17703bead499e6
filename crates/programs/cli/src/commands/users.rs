//! Reads the gateway's users: those of `--users-file`, and the one of the shared token.

use std::collections::BTreeMap;
use std::path::Path;

use serde::Deserialize;
use tidewater_client::Grants;
use tidewater_gateway::{BearerToken, User, Users};
use tidewater_rpc::credentials::{self, TOKEN_FILE};
use tidewater_types::{Failure, Priority};

use crate::args::ServeArgs;

const MAX_NAME_BYTES: usize = 64;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Entry {
    token: String,
    #[serde(default)]
    may_write: bool,
    read: Option<Vec<String>>,
    write: Option<Vec<String>>,
    #[serde(default)]
    max_priority: Priority,
}

pub fn read(args: &ServeArgs) -> Result<Users, Failure> {
    let mut users = args.users_file.as_deref().map(read_users_file).transpose()?.unwrap_or_default();
    // A gateway that has users accepts a shared token only if it is asked to.
    let usual = args.listener.access.keys.credentials.as_ref().filter(|_| users.is_empty());
    if let Some(path) = args.token_file.clone().or(usual.map(|folder| folder.join(TOKEN_FILE))) {
        let token = BearerToken::read(&path)?;
        credentials::read_secret(&path)?;
        users.push(User { name: None, token, may_write: true, grants: None, max_priority: Priority::High });
    }
    if users.is_empty() {
        return Err(Failure::invalid("give --token-file, or --credentials with a token, or --users-file"));
    }
    users.iter_mut().for_each(|user| user.may_write &= !args.read_only);
    Users::new(users)
}

fn read_users_file(path: &Path) -> Result<Vec<User>, Failure> {
    let refuse = |why: String| Failure::invalid(format!("{}: {why}", path.display()));
    let text = credentials::read_secret(path)?;
    // The parser's own message may quote a token.
    let entries: BTreeMap<String, Entry> = toml::from_slice(&text).map_err(|error| {
        let before = &text[..error.span().map_or(0, |span| span.start)];
        refuse(format!(
            "line {} is not valid. Each user has a line [NAME] and a line token = \"…\", and may have may_write = true, \
             read = [\"SCHEMA\"], write = [\"SCHEMA\"] and max_priority = \"low\", \"normal\" or \"high\". A name with a dot or an @ needs quotes",
            before.split(|&byte| byte == b'\n').count()
        ))
    })?;
    if entries.is_empty() {
        return Err(refuse("it has no users".into()));
    }
    let user = |(name, Entry { token, may_write, read, write, max_priority }): (String, Entry)| {
        if !(1..=MAX_NAME_BYTES).contains(&name.len()) {
            return Err(refuse(format!("a user's name must have from 1 to {MAX_NAME_BYTES} bytes")));
        }
        let token = BearerToken::new(&token).map_err(|why| refuse(format!("the token of {name}: {why}")))?;
        let is_limited = read.is_some() || write.is_some();
        if is_limited && may_write {
            return Err(refuse(format!(
                "{name} has schemas, so write must list those that it may change, in place of may_write"
            )));
        }
        let grants =
            is_limited.then(|| Grants { read: read.unwrap_or_default(), write: write.unwrap_or_default() });
        let may_write = may_write || grants.as_ref().is_some_and(|it| !it.write.is_empty());
        Ok(User { name: Some(name), token, may_write, grants, max_priority })
    };
    entries.into_iter().map(user).collect()
}
