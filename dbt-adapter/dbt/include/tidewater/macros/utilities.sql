{# dbt's cross-database macros, where their defaults do not fit. #}

{% macro tidewater__current_timestamp() %} now() {% endmacro %}

{# dbt counts the boundaries that are crossed. So does the SQL function if its unit is quoted, except for weeks. #}
{% macro tidewater__datediff(first_date, second_date, datepart) %}
  {% set unit = datepart | trim(" '") | lower %}
  {% set micros = {'hour': 3600000000, 'minute': 60000000, 'second': 1000000, 'millisecond': 1000, 'microsecond': 1}.get(unit.rstrip('s')) %}
  {% if target.dialect == 'spark' and micros %}
    {{ tidewater_elapsed_units(first_date, second_date, micros) }}
  {% elif target.dialect == 'spark' %}
    timestampdiff({{ unit.rstrip('s') }}, date_trunc('{{ unit.rstrip('s') }}', {{ first_date }}), date_trunc('{{ unit.rstrip('s') }}', {{ second_date }}))
  {% elif unit.rstrip('s') == 'week' %}
    date_diff('week', date_trunc('week', {{ first_date }}), date_trunc('week', {{ second_date }}))
  {% else %}
    date_diff('{{ unit }}', {{ first_date }}, {{ second_date }})
  {% endif %}
{% endmacro %}

{# Spark's `timestampdiff` compares local times, whereas its `timestampadd` adds elapsed time to an instant. Together they give the
   change of the clocks, which is zero for local times. Both functions take a date for an instant, so dates are exempt. #}
{% macro tidewater_elapsed_units(first, second, micros) %}
  {% set in_common_type = 'timestampadd(MICROSECOND, 0, if(true, {}, {}))' %}
  {% set start, end = in_common_type.format(first, second), in_common_type.format(second, first) %}
  {% set local = 'timestampdiff(MICROSECOND, ' ~ start ~ ', ' ~ end ~ ')' %}
  {% set change = 'unix_micros(CAST(' ~ end ~ ' AS TIMESTAMP)) - unix_micros(CAST(timestampadd(MICROSECOND, ' ~ local ~ ', ' ~ start ~ ') AS TIMESTAMP))' %}
  {% set begun = "pmod(timestampdiff(MICROSECOND, TIMESTAMP_NTZ '1970-01-01 00:00:00', CAST(" ~ start ~ ' AS TIMESTAMP_NTZ)), ' ~ micros ~ ')' %}
  {% set are_dates = 'length(CAST(' ~ first ~ ' AS STRING)) = 10 AND length(CAST(' ~ second ~ ' AS STRING)) = 10' %}
  CAST(floor(CAST({{ begun }} + {{ local }} + if({{ are_dates }}, 0, {{ change }}) AS DECIMAL(20, 0)) / {{ micros }}) AS BIGINT)
{% endmacro %}

{% macro tidewater__safe_cast(field, type) %} TRY_CAST({{ field }} AS {{ type }}) {% endmacro %}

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
