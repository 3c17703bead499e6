//! Settings from a TOML file. Flags and environment variables take precedence over them.
//!
//! A *setting* is a flag that has an environment variable. Its key in the file is the flag's name, so the
//! definition of the command line is the only list of settings. A section is named after a command. Its keys,
//! like those before any section, apply to every subcommand that has such a flag.
//!
//! The file's settings are appended to the command line, where they are validated like any other flag.

use std::collections::BTreeMap;
use std::ffi::OsString;
use std::fs;
use std::path::PathBuf;

use clap::parser::ValueSource;
use clap::{Arg, ArgAction, ArgMatches, CommandFactory, Parser, value_parser};
use tidewater_types::Failure;
use toml::{Table, Value};

use crate::args::Command;
use crate::error::invalid_path;

const CONFIG: &str = "config";
pub const VARIABLE: &str = "TIDEWATER_CONFIG";

pub fn flag() -> Arg {
    let help = "A TOML file of settings: any flag that has a variable, by its name. Flags and variables win";
    let flag = Arg::new(CONFIG).long(CONFIG).env(VARIABLE).value_name("FILE").help(help);
    flag.global(true).display_order(998).value_parser(value_parser!(PathBuf))
}

/// Parses the command line and the settings. It exits the process if they are wrong, or ask for help.
pub fn parse() -> Result<Command, Failure> {
    words().map(Command::parse_from)
}

/// Returns the command line, with the settings as flags.
pub fn words() -> Result<Vec<OsString>, Failure> {
    let mut words: Vec<OsString> = std::env::args_os().collect();
    let given = Command::command().ignore_errors(true).try_get_matches_from(&words).unwrap_or_default();
    let added = match given.try_get_one::<PathBuf>(CONFIG) {
        Ok(Some(path)) => {
            let text = fs::read_to_string(path).map_err(invalid_path(path))?;
            flags_from(&text, &given).map_err(|why| format!("{}: {why}", path.display()))
        }
        _ => flags_from("", &given),
    };
    let added = added.map_err(Failure::invalid)?;
    let end = words.iter().position(|word| word == "--").unwrap_or(words.len());
    words.splice(end..end, added.into_iter().map(OsString::from));
    Ok(words)
}

/// Returns the flags that a file adds to those that were given.
fn flags_from(text: &str, mut given: &ArgMatches) -> Result<Vec<String>, String> {
    let file: Table = text.parse().map_err(|error: toml::de::Error| error.to_string())?;
    let root = Command::command();
    check(&file, &root)?;
    let mut command = &root;
    let mut sections = vec![Some(&file)];
    while let Some((name, inner)) = given.subcommand() {
        (command, given) = (command.find_subcommand(name).expect("it was just matched"), inner);
        sections.push(sections[sections.len() - 1].and_then(|section| section.get(name)?.as_table()));
    }
    // Inner sections come later, so they take precedence.
    let in_file = sections.into_iter().flatten().flatten().filter(|(_, it)| !it.is_table());
    let mut flags = BTreeMap::new();
    for (key, value) in in_file {
        let is_unset = |arg: &&Arg| {
            matches!(given.value_source(arg.get_id().as_str()), None | Some(ValueSource::DefaultValue))
        };
        if let Some(arg) = setting(command, key).filter(is_unset) {
            flags.insert(arg.get_id(), as_flags(key, arg, value)?);
        }
    }
    Ok(flags.into_values().flatten().collect())
}

/// Validates the whole file, so that any command that reads it reports a mistake.
fn check(section: &Table, command: &clap::Command) -> Result<(), String> {
    let known = settings_under(command);
    for (key, value) in section {
        match (value.as_table(), command.find_subcommand(key), known.get(key.as_str())) {
            (Some(inner), Some(command), _) => check(inner, command)?,
            (Some(_), None, _) => {
                return Err(format!("[{key}] is not a command of `{}`", command.get_name()));
            }
            (None, _, Some(arg)) => drop(as_flags(key, arg, value)?),
            (None, _, None) => {
                let name = command.get_name();
                let known = known.into_keys().collect::<Vec<_>>().join(", ");
                return Err(format!("`{key}` is not a setting of `{name}`, which has: {known}"));
            }
        }
    }
    Ok(())
}

fn settings(command: &clap::Command) -> impl Iterator<Item = (&str, &Arg)> {
    let settable = command.get_arguments().filter(|arg| arg.get_env().is_some() && arg.get_id() != CONFIG);
    settable.filter_map(|arg| Some((arg.get_long()?, arg)))
}

fn setting<'a>(command: &'a clap::Command, key: &str) -> Option<&'a Arg> {
    settings(command).find_map(|(name, arg)| (name == key).then_some(arg))
}

fn settings_under(command: &clap::Command) -> BTreeMap<&str, &Arg> {
    command.get_subcommands().flat_map(settings_under).chain(settings(command)).collect()
}

/// Converts a value to flags. A list repeats a flag that may be repeated, and is otherwise joined by commas.
fn as_flags(key: &str, arg: &Arg, value: &Value) -> Result<Vec<String>, String> {
    let text = |value: &Value| match value {
        Value::String(text) => Ok(text.clone()),
        Value::Integer(number) => Ok(number.to_string()),
        other => Err(format!("`{key}` takes text or a whole number, and not a {}", other.type_str())),
    };
    let texts = match (arg.get_action(), value) {
        (ArgAction::SetTrue, &Value::Boolean(is_on)) => {
            return Ok(is_on.then(|| format!("--{key}")).into_iter().collect());
        }
        (ArgAction::SetTrue, _) => return Err(format!("`{key}` takes true or false")),
        (ArgAction::Append, Value::Array(list)) => list.iter().map(text).collect::<Result<_, _>>()?,
        (_, Value::Array(list)) => vec![list.iter().map(text).collect::<Result<Vec<_>, _>>()?.join(",")],
        (_, value) => vec![text(value)?],
    };
    let flags: Vec<_> = texts.iter().map(|text| format!("--{key}={text}")).collect();
    let alone = arg.clone().env(None).required(false);
    match clap::Command::new("").no_binary_name(true).arg(alone).try_get_matches_from(&flags) {
        Ok(_) => Ok(flags),
        Err(error) => Err(error.to_string().lines().next().unwrap_or_default().replace("error: ", "")),
    }
}
