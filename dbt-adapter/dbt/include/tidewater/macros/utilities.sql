{# dbt's cross-database macros, where their defaults do not fit. #}

{% macro tidewater__current_timestamp() %} now() {% endmacro %}

{# dbt counts the boundaries that are crossed. So does the SQL function if its unit is quoted, except for weeks. #}
{% macro tidewater__datediff(first_date, second_date, datepart) %}
  {% set unit = datepart | trim(" '") | lower %}
  {% if target.dialect == 'spark' %}
    timestampdiff({{ unit.rstrip('s') }}, date_trunc('{{ unit.rstrip('s') }}', {{ first_date }}), date_trunc('{{ unit.rstrip('s') }}', {{ second_date }}))
  {% elif unit.rstrip('s') == 'week' %}
    date_diff('week', date_trunc('week', {{ first_date }}), date_trunc('week', {{ second_date }}))
  {% else %}
    date_diff('{{ unit }}', {{ first_date }}, {{ second_date }})
  {% endif %}
{% endmacro %}

{% macro tidewater__safe_cast(field, type) %} TRY_CAST({{ field }} AS {{ type }}) {% endmacro %}

{% macro tidewater__date(year, month, day) %} DATE '{{ modules.datetime.date(year, month, day) }}' {% endmacro %}

{% macro tidewater__array_concat(array_1, array_2) %} concat({{ array_1 }}, {{ array_2 }}) {% endmacro %}

{% macro tidewater__listagg(measure, delimiter_text, order_by_clause, limit_num) %}
  {% if limit_num %}
    CASE WHEN count({{ measure }}) > 0 THEN array_to_string(
      slice(array_compact(array_agg({{ measure }} {{ order_by_clause or '' }})), 1, {{ limit_num }}), {{ delimiter_text }}
    ) END
  {% else %}
    string_agg({{ measure }}, {{ delimiter_text }} {{ order_by_clause or '' }})
  {% endif %}
{% endmacro %}

{# The default of dbt_utils uses a natural join, which drops every row that has a NULL. #}
{% macro tidewater__deduplicate(relation, partition_by, order_by) %}
  SELECT * FROM {{ relation }} AS _inner QUALIFY row_number() OVER (PARTITION BY {{ partition_by }} ORDER BY {{ order_by }}) = 1
{% endmacro %}
