//! String functions.

use datafusion_common::Result;

/// As in Spark, only a space starts a word.
pub fn initcap(text: &str, out: &mut String) -> Result<()> {
    let mut starts_word = true;
    for character in text.chars() {
        match starts_word {
            true => out.extend(character.to_uppercase()),
            false => out.extend(character.to_lowercase()),
        }
        starts_word = character == ' ';
    }
    Ok(())
}
