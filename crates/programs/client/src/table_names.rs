//! The names that `--table` gives to paths.

use tidewater_control::protocol::is_same_name;
use tidewater_s3::without_passwords;
use tidewater_types::Failure;

/// Refuses external tables whose names differ at most in case, because a query would read only one of them.
pub fn check_table_names(paths: &[(String, String)]) -> Result<(), Failure> {
    for (index, (name, path)) in paths.iter().enumerate() {
        let earlier = paths[..index].iter().find(|(other, _)| is_same_name(name, other));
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
    Ok(paths.iter().find(|(given, _)| is_same_name(given, name)).map(|(_, path)| path.as_str()))
}
