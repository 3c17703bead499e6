//! Resolves table names in SQL.

use tidewater_s3::without_passwords;
use tidewater_types::Failure;

/// Refuses external tables whose names differ at most in case, because a query would read only one of them.
pub fn check_table_names(paths: &[(String, String)]) -> Result<(), Failure> {
    for (index, (name, path)) in paths.iter().enumerate() {
        let earlier = paths[..index].iter().find(|(other, _)| is_same_in_any_case(name, other));
        if let Some((other_name, other_path)) = earlier {
            let [path, other_path] = [path, other_path].map(|path| without_passwords(path));
            return Err(Failure::invalid(format!(
                "the table \"{name}\" is given twice, as {other_name}={other_path} and {name}={path}. \
                 To read several paths as one table, give their parent folder or a glob"
            )));
        }
    }
    Ok(())
}

/// Returns the path of the external table that SQL means by `name`, if there is one.
pub(crate) fn find_path<'a>(paths: &'a [(String, String)], name: &str) -> Result<Option<&'a str>, Failure> {
    check_table_names(paths)?;
    Ok(find(paths, name, |(name, _)| name)?.map(|(_, path)| path.as_str()))
}

/// Finds the table with exactly this name, or else the only one with this name in another case.
pub(crate) fn find<'a, T>(
    tables: &'a [T],
    wanted: &str,
    name: impl Fn(&T) -> &String,
) -> Result<Option<&'a T>, Failure> {
    if let Some(exact) = tables.iter().find(|table| name(table) == wanted) {
        return Ok(Some(exact));
    }
    let mut matches = tables.iter().filter(|table| is_same_in_any_case(name(table), wanted));
    match (matches.next(), matches.next()) {
        (Some(one), Some(other)) => Err(Failure::invalid(format!(
            "\"{wanted}\" could mean the table \"{}\" or \"{}\": spell it exactly",
            name(one),
            name(other)
        ))),
        (only, _) => Ok(only),
    }
}

fn is_same_in_any_case(one: &str, other: &str) -> bool {
    one.to_lowercase() == other.to_lowercase()
}
