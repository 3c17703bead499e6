{% macro tidewater__list_schemas(database) %}
  {{ return(run_query("SELECT schema_name FROM information_schema.schemata")) }}
{% endmacro %}

{% macro tidewater__list_relations_without_caching(schema) %}
  {% set sql %}
    SELECT table_catalog, table_name, '{{ escape_single_quotes(schema.schema) }}' AS table_schema,
           if(table_type = 'VIEW', 'view', 'table') AS kind
    FROM information_schema.tables WHERE table_schema = '{{ escape_single_quotes(schema.schema | lower) }}'
  {% endset %}
  {{ return(run_query(sql)) }}
{% endmacro %}

{% macro tidewater_is_remembered(relation) %}
  {% set sql %}
    SELECT 1 FROM information_schema.tables WHERE location IS NOT NULL
    AND lower(table_schema) = lower('{{ escape_single_quotes(relation.schema) }}')
    AND lower(table_name) = lower('{{ escape_single_quotes(relation.identifier) }}')
  {% endset %}
  {{ return(run_query(sql) | length > 0) }}
{% endmacro %}

{% macro tidewater__get_columns_in_relation(relation) %}
  {{ return(sql_convert_columns_in_relation(run_query("DESCRIBE " ~ relation))) }}
{% endmacro %}

{% macro tidewater__get_catalog(information_schema, schemas) %}
  {% set sql %}
    SELECT table_catalog AS table_database, table_schema, table_name, table_type, '' AS table_comment, column_name,
           ordinal_position AS column_index, data_type AS column_type, '' AS column_comment, '' AS table_owner
    FROM information_schema.tables JOIN information_schema.columns USING (table_catalog, table_schema, table_name)
  {% endset %}
  {{ return(run_query(sql)) }}
{% endmacro %}

{% macro tidewater__drop_table(relation) %} DROP TABLE IF EXISTS {{ relation }} {% endmacro %}

{% macro tidewater__drop_view(relation) %} DROP VIEW IF EXISTS {{ relation }} {% endmacro %}

{% macro tidewater__truncate_relation(relation) %}
  {% do run_query("DELETE FROM " ~ relation) %}
{% endmacro %}

{% macro tidewater__current_timestamp() %} now() {% endmacro %}

{# dbt counts the boundaries that are crossed. So does the SQL function if its unit is quoted, except for weeks. #}
{% macro tidewater__datediff(first_date, second_date, datepart) %}
  {% set unit = datepart | trim(" '") | lower %}
  {% if unit.rstrip('s') == 'week' %}
    date_diff('week', date_trunc('week', {{ first_date }}), date_trunc('week', {{ second_date }}))
  {% else %}
    date_diff('{{ unit }}', {{ first_date }}, {{ second_date }})
  {% endif %}
{% endmacro %}
