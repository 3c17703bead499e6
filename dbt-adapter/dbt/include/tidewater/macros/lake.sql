{# What differs for a model whose database is an attached catalog. #}

{# Such a catalog holds no views, so they stay in the cluster, in a schema of the same name. #}
{% macro tidewater__generate_database_name(custom_database_name=none, node=none) -%}
  {%- set database = (custom_database_name or target.database) | trim -%}
  {%- set is_view = node and (node.config.materialized == 'view' or node.config.get('store_failures_as') == 'view') -%}
  {{ 'tidewater' if is_view and adapter.is_in_lake(database) else database }}
{%- endmacro %}

{% macro tidewater_table_clauses(relation) %}
  {{ return(adapter.table_clauses(model['config']) if adapter.is_in_lake(relation.database) and relation.identifier == this.identifier else '') }}
{% endmacro %}

{# A model's view and its lake table have different names, so neither replaces the other. Returns the one that it has left behind. #}
{% macro tidewater_leftover(kind) %}
  {% set database = config.get('database') or target.database %}
  {% if not adapter.is_in_lake(database) or kind == 'view' and adapter.is_in_lake(this.database) or kind == 'table' and not adapter.is_in_lake(this.database) %}
    {{ return(none) }}
  {% endif %}
  {% set other = this.replace_path(database=database if kind == 'view' else 'tidewater') %}
  {% if kind == 'view' %}
    {% set is_stale = load_cached_relation(other) and not adapter.is_mentioned(other, sql) %}
  {% else %}
    {% set definition = adapter.view_definition(other) %}
    {% set is_stale = definition and not adapter.is_mentioned(this, definition) and not adapter.is_mentioned(other, model.get('compiled_code') or '') %}
  {% endif %}
  {% for node in (graph.nodes.values() | list + graph.sources.values() | list if is_stale else []) if adapter.is_mentioned(other, node.relation_name or '') %}
    {{ return(none) }}
  {% endfor %}
  {{ return(other if is_stale else none) }}
{% endmacro %}

{# Each comment is a commit, so only those that differ are set. #}
{% macro tidewater_persist_docs(kind) %}
  {% set statements = [] %}
  {% if kind == 'view' and (config.persist_relation_docs() or config.persist_column_docs()) %}
    {% do exceptions.warn("A view has no comments, so persist_docs is not applied to " ~ this) %}
    {{ return('') }}
  {% endif %}
  {% if config.persist_relation_docs() and model.description %}
    {% if model.description not in run_query("SHOW TBLPROPERTIES " ~ this ~ " ('comment')").columns[1].values() %}
      {% do statements.append("COMMENT ON TABLE " ~ this ~ " IS " ~ adapter.literal(model.description)) %}
    {% endif %}
  {% endif %}
  {% for name, _, comment in (run_query("DESCRIBE EXTENDED " ~ this) if config.persist_column_docs() else []) %}
    {% for column in model.columns.values() if column.name | lower == name | lower and column.description and column.description != comment %}
      {% do statements.append("COMMENT ON COLUMN " ~ this ~ "." ~ adapter.quote(name) ~ " IS " ~ adapter.literal(column.description)) %}
    {% endfor %}
  {% endfor %}
  {% if statements %}
    {% do run_query(statements | join(';')) %}
  {% endif %}
{% endmacro %}
