{# dbt's cross-database macros, where their defaults do not fit. #}

{% macro tidewater__current_timestamp() %} now() {% endmacro %}

{# Gives the caller a short name for each value, if a subquery or a long expression would otherwise be repeated. #}
{% macro tidewater_once(first, second) %}
  {% set text = (first ~ ' ' ~ second).split() | join(' ') %}
  {% if text | length > 200 or modules.re.search('(?i)\\bselect\\b', text) %}
    {% set is_literal = modules.re.compile("'[^']*'|[-+]?[0-9]+").fullmatch %}
    element_at(transform(array(named_struct('a', {{ first }}, 'b', {{ second }})), __dbt_value -> {{ caller(
      first if is_literal(first | string | trim) else '__dbt_value.a', second if is_literal(second | string | trim) else '__dbt_value.b'
    ) }}), 1)
  {% else %}
    {{ caller(first, second) }}
  {% endif %}
{% endmacro %}

{% macro tidewater__datediff(first_date, second_date, datepart) %}
  {% call(first, second) tidewater_once(first_date, second_date) %} {{ tidewater_boundaries(first, second, datepart) }} {% endcall %}
{% endmacro %}

{# dbt counts the boundaries that are crossed. So does the SQL function if its unit is quoted, except for weeks. #}
{% macro tidewater_boundaries(first_date, second_date, datepart) %}
  {% set unit = datepart | trim(" '") | lower %}
  {% set micros = {'hour': 3600000000, 'minute': 60000000, 'second': 1000000, 'millisecond': 1000, 'microsecond': 1}.get(unit.rstrip('s')) %}
  {# Beside a local time, and in the default dialect beside a date, a string with an offset would become a local time too. #}
  {% set has_offset = 'names_its_zone(' ~ first_date ~ ') OR names_its_zone(' ~ second_date ~ ')' %}
  {% set first_instant, second_instant = dbt.default__dateadd('second', 0, first_date), dbt.default__dateadd('second', 0, second_date) %}
  {% if target.dialect == 'spark' and micros %}
    {% set elapsed = 'unix_micros(CAST(' ~ second_instant ~ ' AS TIMESTAMP)) - unix_micros(CAST(' ~ first_instant ~ ' AS TIMESTAMP))' %}
    if({{ has_offset }}, {{ tidewater_whole_units(first_instant, elapsed, micros) }}, {{ tidewater_elapsed_units(first_date, second_date, micros) }})
  {% elif target.dialect == 'spark' %}
    CAST({{ tidewater_period_number(second_date, unit.rstrip('s')) }} - {{ tidewater_period_number(first_date, unit.rstrip('s')) }} AS BIGINT)
  {% elif unit.rstrip('s') == 'week' %}
    date_diff('week', date_trunc('week', {{ first_date }}), date_trunc('week', {{ second_date }}))
  {% elif (target.time_zone or env_var('TIDEWATER_TIME_ZONE', 'UTC')) | upper == 'UTC' %}
    date_diff('{{ unit }}', {{ first_date }}, {{ second_date }})
  {% else %}
    if({{ has_offset }}, date_diff('{{ unit }}', {{ first_instant }}, {{ second_instant }}), date_diff('{{ unit }}', {{ first_date }}, {{ second_date }}))
  {% endif %}
{% endmacro %}

{# Numbers the days, weeks, months, quarters or years. Spark's `date_trunc` gives an instant, which is 01:00 if the clocks skip midnight.
   The sum applies a string's offset, which a cast to DATE ignores. #}
{% macro tidewater_period_number(time, unit) %}
  {% set number = {'day': 'unix_date({0})', 'week': 'floor((unix_date({0}) + 3) / 7)', 'month': 'year({0}) * 12 + month({0})',
                   'quarter': 'year({0}) * 4 + quarter({0})', 'year': 'year({0})'}.get(unit) %}
  {% if not number %}
    {% do exceptions.raise_compiler_error("datediff has no unit " ~ unit) %}
  {% endif %}
  ({{ number.format('CAST(timestampadd(MICROSECOND, 0, ' ~ time ~ ') AS DATE)') }})
{% endmacro %}

{% macro tidewater_is_date(time) %} length(CAST({{ time }} AS STRING)) = 10 {% endmacro %}

{# The SQL function takes a date for its first instant, and would carry the 01:00 of a skipped midnight over to every other day. #}
{% macro tidewater__dateadd(datepart, interval, from_date_or_timestamp) %}
  {% if (datepart | trim(" '") | lower).rstrip('s') in ['day', 'week', 'month', 'quarter', 'year'] %}
    {% call(count, time) tidewater_once(interval, from_date_or_timestamp) %}
      {% set local, day = 'TRY_CAST(' ~ time ~ ' AS TIMESTAMP_NTZ)', 'CAST(' ~ time ~ ' AS DATE)' %}
      {% set start = dbt.default__dateadd('second', 0, time) %}
      if(hour({{ start }}) <> 0 AND {{ start }} = {{ day }} AND {{ local }} = {{ day }},
         CAST({{ dbt.default__dateadd(datepart, count, local) }} AS DATE), {{ dbt.default__dateadd(datepart, count, time) }})
    {% endcall %}
  {% else %}
    {{ dbt.default__dateadd(datepart, interval, from_date_or_timestamp) }}
  {% endif %}
{% endmacro %}

{# A spine's rows come from `dateadd`, which takes a date for an instant. So their count must too, although a day may then have 25 hours. #}
{% macro tidewater__get_intervals_between(start_date, end_date, datepart) %}
  {{ return(dbt.default__get_intervals_between(dbt.default__dateadd('second', 0, start_date), end_date, datepart)) }}
{% endmacro %}

{# Spark's `timestampdiff` compares local times, whereas its `timestampadd` adds elapsed time to an instant. Together they give the
   change of the clocks, which is zero for local times. Both functions take a date for an instant, so dates are exempt. #}
{% macro tidewater_elapsed_units(first, second, micros) %}
  {# The inner call only gives a type. Without it, a string beside a date would become a date. #}
  {% set in_common_type = 'timestampadd(MICROSECOND, 0, if(true, {0}, timestampadd(MICROSECOND, 0, if(true, {0}, {1}))))' %}
  {% set start, end = in_common_type.format(first, second), in_common_type.format(second, first) %}
  {% set local = 'timestampdiff(MICROSECOND, ' ~ start ~ ', ' ~ end ~ ')' %}
  {% set change = 'unix_micros(CAST(' ~ end ~ ' AS TIMESTAMP)) - unix_micros(CAST(timestampadd(MICROSECOND, ' ~ local ~ ', ' ~ start ~ ') AS TIMESTAMP))' %}
  if({{ tidewater_is_date(first) }} AND {{ tidewater_is_date(second) }},
     CAST({{ tidewater_period_number(second, 'day') }} - {{ tidewater_period_number(first, 'day') }} AS BIGINT) * {{ 86400000000 // micros }},
     {{ tidewater_whole_units(start, local ~ ' + ' ~ change, micros) }})
{% endmacro %}

{# How many units begin in the microseconds that elapse after `start`. #}
{% macro tidewater_whole_units(start, elapsed, micros) %}
  {% set begun = "pmod(timestampdiff(MICROSECOND, TIMESTAMP_NTZ '1970-01-01 00:00:00', CAST(" ~ start ~ ' AS TIMESTAMP_NTZ)), ' ~ micros ~ ')' %}
  CAST(floor(CAST({{ begun }} + {{ elapsed }} AS DECIMAL(20, 0)) / {{ micros }}) AS BIGINT)
{% endmacro %}

{# A unit test casts NULL to the type of each column that it leaves out, and that cuts no nanoseconds. #}
{% macro tidewater__safe_cast(field, type) %} TRY_CAST({{ field }} AS {{ type | replace('TIME(9)', 'TIME') if field == 'null' else type }}) {% endmacro %}

{% macro tidewater__date(year, month, day) %} DATE '{{ modules.datetime.date(year, month, day) }}' {% endmacro %}

{% macro tidewater__array_construct(inputs, data_type) %}
  {{ 'array(' ~ inputs | join(', ') ~ ')' if inputs else 'CAST(array() AS ARRAY<' ~ data_type ~ '>)' }}
{% endmacro %}

{% macro tidewater__array_concat(array_1, array_2) %} concat({{ array_1 }}, {{ array_2 }}) {% endmacro %}

{% macro tidewater__listagg(measure, delimiter_text, order_by_clause, limit_num) %}
  {% if limit_num %}
    CASE WHEN count({{ measure }}) > 0 THEN array_join(
      slice(array_compact(array_agg({{ measure }} {{ order_by_clause or '' }})), 1, {{ limit_num }}), {{ delimiter_text }}
    ) END
  {% else %}
    string_agg({{ measure }}, {{ delimiter_text }} {{ order_by_clause or '' }})
  {% endif %}
{% endmacro %}

{# The default of dbt_utils uses a natural join, which drops every row that has a NULL. #}
{% macro tidewater__deduplicate(relation, partition_by, order_by) %}
  SELECT * EXCEPT (__dbt_rank)
  FROM (SELECT *, row_number() OVER (PARTITION BY {{ partition_by }} ORDER BY {{ order_by }}) AS __dbt_rank FROM {{ relation }} AS _inner)
  WHERE __dbt_rank = 1
{% endmacro %}
