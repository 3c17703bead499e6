{% macro tidewater__get_columns_in_relation(relation) %}
  {% if relation is not string and adapter.is_missing(relation) %}
    {{ return([]) }}
  {% endif %}
  {{ return(sql_convert_columns_in_relation(adapter.describe(relation))) }}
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
