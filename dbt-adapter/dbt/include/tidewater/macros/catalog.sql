{% macro tidewater__list_schemas(database) %}
  {{ return(run_query("SHOW SCHEMAS IN " ~ (database if adapter.is_in_lake(database) else 'tidewater'))) }}
{% endmacro %}

{% macro tidewater__list_relations_without_caching(schema) %}
  {% if adapter.is_in_lake(schema.database) %}
    {% set exists = schema.schema in tidewater__list_schemas(schema.database).columns[0].values() %}
    {% set rows = [] %}
    {% for row in (run_query("SHOW TABLES IN " ~ schema.without_identifier()) if exists else []) %}
      {% do rows.append([schema.database, row[0], schema.schema, 'table']) %}
    {% endfor %}
    {{ return(rows) }}
  {% endif %}
  {% set sql %}
    SELECT table_catalog, table_name, '{{ escape_single_quotes(schema.schema) }}' AS table_schema,
           if(table_type = 'VIEW', 'view', 'table') AS kind
    FROM information_schema.tables WHERE table_catalog = 'tidewater' AND table_schema = '{{ escape_single_quotes(schema.schema | lower) }}'
  {% endset %}
  {{ return(run_query(sql)) }}
{% endmacro %}

{# Returns no row if there is no such relation. Only a remembered table has a location. #}
{% macro tidewater_location(relation) %}
  {% set sql %}
    SELECT location FROM information_schema.tables
    WHERE table_catalog = 'tidewater' AND lower(table_schema) = lower('{{ escape_single_quotes(relation.schema or 'public') }}')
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
