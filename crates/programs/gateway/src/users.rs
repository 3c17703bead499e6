//! The gateway's users. A token identifies its user, and any user name that comes with it is ignored.

use std::sync::Arc;

use axum::http::HeaderMap;
use tidewater_client::Grants;
use tidewater_types::{Failure, Priority};

use crate::BearerToken;
use crate::token::offered_tokens;

pub struct User {
    /// The token that a whole team shares has no name.
    pub name: Option<String>,
    pub token: BearerToken,
    pub may_write: bool,
    /// The only schemas that the user may use, if there is such a limit.
    pub grants: Option<Grants>,
    pub max_priority: Priority,
}

#[derive(Clone)]
pub struct Users(Arc<[Arc<User>]>);

impl User {
    pub(crate) fn may_cancel_job_of(&self, owner: Option<&str>) -> bool {
        self.may_write && self.grants.is_none() || (owner.is_some() && owner == self.name.as_deref())
    }
}

impl Users {
    pub fn new(users: Vec<User>) -> Result<Self, Failure> {
        for (at, user) in users.iter().enumerate() {
            if let Some(other) = users[..at].iter().find(|other| other.token.equals(&user.token)) {
                let [first, second] = [other, user].map(|it| it.name.as_deref().unwrap_or("--token-file"));
                return Err(Failure::invalid(format!(
                    "{first} and {second} have the same token: give each its own"
                )));
            }
        }
        Ok(Self(users.into_iter().map(Arc::new).collect()))
    }

    pub(crate) fn with_token(&self, offered: &[u8]) -> Option<Arc<User>> {
        self.0.iter().find(|user| user.token.matches(offered)).cloned()
    }

    pub(crate) fn authenticate(&self, headers: &HeaderMap) -> Option<Arc<User>> {
        offered_tokens(headers).find_map(|offered| self.with_token(&offered))
    }
}
