//! The kernels that a plan can call. All come from DataFusion, except for our own [`kernels`].
//!
//! They are listed by name so that a worker builds only those that its query calls. Building all of
//! them would bring a page of program text into memory for each.

use std::sync::Arc;

use datafusion_common::config::ConfigOptions;
use datafusion_expr::ScalarUDF;
use datafusion_functions::{core, crypto, datetime, encoding, math, string, unicode};
use datafusion_functions_nested as nested;
use datafusion_spark::function::{
    array as spark_array, bitmap as spark_bitmap, datetime as spark_datetime, hash as spark_hash,
    map as spark_map, math as spark_math, string as spark_string, url as spark_url,
};

use crate::compile::OPTIONS;
use crate::kernels;

type Builder = fn(&ConfigOptions) -> Arc<ScalarUDF>;

macro_rules! functions {
    ($($module:ident: $($name:ident)*;)* @configured $($configured:ident)*; @nested $($own:ident = $build:path,)*) => {
        &[
            $($((stringify!($name), |_| $module::$name()),)*)*
            $((stringify!($configured), datetime::$configured),)*
            $((stringify!($own), |_| $build()),)*
            #[cfg(feature = "fault-injection")]
            ("misbehave", |_| crate::fault_injection::misbehave()),
        ]
    };
}

const FUNCTIONS: &[(&str, Builder)] = functions! {
    core: greatest least overlay;
    crypto: md5;
    datetime: date_bin date_part date_trunc make_date make_time timezone to_local_time to_unixtime;
    encoding: decode encode;
    math: abs acos acosh asin asinh atan atan2 atanh cbrt ceil cos cosh cot degrees exp factorial floor gcd
        isnan iszero lcm ln log log10 log2 nanvl pi power radians round signum sin sinh sqrt tan tanh
        trunc;
    string: ascii bit_length btrim chr concat concat_ws contains ends_with levenshtein lower ltrim
        octet_length repeat replace rtrim starts_with to_hex upper;
    unicode: character_length find_in_set left lpad reverse right rpad strpos substr translate;
    spark_array: slice;
    spark_bitmap: bitmap_bit_position bitmap_bucket_number;
    spark_datetime: last_day;
    spark_hash: crc32 sha1 sha2;
    spark_url: url_encode;
    spark_map: map_from_arrays map_from_entries;
    spark_math: bin expm1 hex hypot rint unhex;
    spark_string: soundex;
    @configured from_unixtime to_timestamp to_timestamp_micros to_timestamp_millis to_timestamp_nanos
        to_timestamp_seconds;
    @nested
    array_concat = nested::concat::array_concat_udf,
    array_distinct = nested::set_ops::array_distinct_udf,
    array_except = nested::except::array_except_udf,
    array_max = nested::min_max::array_max_udf,
    array_min = nested::min_max::array_min_udf,
    array_reverse = nested::reverse::array_reverse_udf,
    flatten = nested::flatten::flatten_udf,
    make_array = nested::make_array::make_array_udf,
};

/// Looks a function up by its canonical name. Aliases are not recognized.
pub fn named(name: &str) -> Option<Arc<ScalarUDF>> {
    let found = FUNCTIONS.iter().find(|(known, _)| *known == name);
    found.map(|(_, build)| build(&OPTIONS)).or_else(|| kernels::named(name))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_is_listed_under_its_own_name() {
        for (name, build) in FUNCTIONS {
            assert_eq!(build(&ConfigOptions::default()).name(), *name);
        }
    }
}
