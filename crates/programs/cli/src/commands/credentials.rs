//! `tidewater credentials`.

use tidewater_rpc::credentials;

use crate::args::examples;
use crate::args::security::CredentialsCommand;
use crate::error::Result;
use crate::terminal::note;

pub fn execute(CredentialsCommand::New { dir, mut hosts }: CredentialsCommand) -> Result<()> {
    hosts.extend(["localhost", "127.0.0.1", "::1"].map(String::from));
    credentials::generate(&dir, &hosts)?;
    let (_, advice) = examples::CREDENTIALS.split_once("\n\n").unwrap_or_default();
    note(format!("Made credentials in {}. {advice}", dir.display()));
    Ok(())
}
