//! The functions of the Spark dialect. Each is compared with Spark by a test, and any other is refused.

use crate::functions::ScalarFunction;
use crate::functions::spark::{
    HAS_TYPE, NAMES_ZONE, PARTITION_VALUE, PREFIX, STORED_AS_TEXT, STRICTLY, WITHIN_LENGTH,
};

/// These mean the same in both dialects.
const SHARED: &str = "\
    coalesce nvl ifnull nullif greatest least if nvl2 isnull isnotnull nullifzero zeroifnull assert_true \
    abs negative positive signum sign div mod pmod round ceil ceiling floor rint power pow sqrt cbrt hypot exp expm1 \
    ln log2 log10 sin cos tan cot asin acos atan atan2 sinh cosh tanh acosh atanh degrees radians pi factorial isnan \
    nanvl width_bucket hash try_divide \
    character_length length char_length len octet_length bit_length lower lcase upper ucase initcap reverse ascii concat_ws \
    repeat substr substring lpad rpad btrim replace translate overlay split_part substring_index contains startswith \
    endswith instr locate position find_in_set levenshtein soundex md5 sha1 sha crc32 sha2 hex \
    regexp_like rlike regexp_extract regexp_extract_all split regexp_count regexp_instr \
    year quarter month weekofyear day dayofmonth dayofyear dayofweek weekday hour minute second dayname monthname \
    now current_timestamp current_date date_add dateadd date_sub timestampadd add_months date_diff datediff timestampdiff \
    last_day next_day date make_date date_format to_date to_timestamp unix_timestamp to_unix_timestamp unix_seconds \
    unix_millis unix_micros timestamp_seconds timestamp_millis timestamp_micros from_utc_timestamp to_utc_timestamp \
    array array_size element_at try_element_at get slice array_contains array_position array_remove array_append \
    array_prepend array_compact array_distinct array_min array_max array_sort sort_array flatten array_union \
    array_intersect array_except arrays_overlap array_repeat array_join sequence transform filter exists forall \
    map map_from_arrays map_from_entries map_concat map_keys map_values map_entries map_contains_key map_filter \
    transform_keys transform_values named_struct get_json_object from_json to_json json_array_length json_object_keys \
    count count_if sum avg min max bool_and bool_or variance var_samp var_pop stddev stddev_samp stddev_pop covar_samp \
    covar_pop corr median percentile percentile_cont percentile_disc percentile_approx approx_percentile any_value mode \
    min_by max_by first last collect_list collect_set listagg grouping grouping_id \
    row_number rank dense_rank percent_rank cume_dist ntile first_value last_value nth_value lag lead \
    explode explode_outer posexplode posexplode_outer inline inline_outer input_file_name";

/// Spark's other names for those.
const SYNONYMS: [(&str, &str); 9] = [
    ("any", "bool_or"),
    ("array_agg", "collect_list"),
    ("curdate", "current_date"),
    ("every", "bool_and"),
    ("mean", "avg"),
    ("regexp", "rlike"),
    ("some", "bool_or"),
    ("std", "stddev"),
    ("string_agg", "listagg"),
];

/// Returns the name under which the binder knows one of Spark's functions.
pub fn own_name(name: &str) -> Option<String> {
    let own = format!("{PREFIX}{name}");
    let synonym = SYNONYMS.iter().find(|it| it.0 == name).map(|it| it.1);
    // The parser writes these itself, or takes them for calls.
    let syntax = [
        "not",
        "rollup",
        "cube",
        crate::precedence::BOUND_BEFORE_COMPARISON,
        STRICTLY,
        STORED_AS_TEXT,
        NAMES_ZONE,
        PARTITION_VALUE,
        WITHIN_LENGTH,
        HAS_TYPE,
    ];
    let shared = SHARED.split_whitespace().chain(syntax).find(|it| *it == name);
    ScalarFunction::named(&own).map(|_| own).or(synonym.or(shared).map(String::from))
}

/// Every function of the Spark dialect, in alphabetical order.
pub fn spark_function_names() -> Vec<&'static str> {
    let own = ScalarFunction::all().flat_map(|it| it.names).filter_map(|it| it.strip_prefix(PREFIX));
    let mut names = Vec::from_iter(SHARED.split_whitespace().chain(SYNONYMS.map(|it| it.0)).chain(own));
    names.sort_unstable();
    names.dedup();
    names
}
