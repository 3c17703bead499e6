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

{# Returns no row if there is no such relation. Only a remembered table has a location. #}
{% macro tidewater_location(relation) %}
  {% set sql %}
    SELECT location FROM information_schema.tables
    WHERE lower(table_schema) = lower('{{ escape_single_quotes(relation.schema or 'public') }}')
    AND lower(table_name) = lower('{{ escape_single_quotes(relation.identifier) }}')
  {% endset %}
  {{ return(run_query(sql)) }}
{% endmacro %}

{% macro tidewater__get_columns_in_relation(relation) %}
  {% if relation is not string and adapter.is_missing(relation) %}
    {{ return([]) }}
  {% endif %}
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
