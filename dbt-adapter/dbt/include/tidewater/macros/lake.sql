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

{# A model's view and its lake table have different names, so neither replaces the other. Nothing proves that dbt has made the
   other one, so it is never dropped. #}
{% macro tidewater_refuse_leftover(kind) %}
  {% set database = config.get('database') or target.database %}
  {% if not adapter.is_in_lake(database) or adapter.is_in_lake(this.database) == (kind == 'view') %}
    {{ return('') }}
  {% endif %}
  {% set other = this.replace_path(database=database if kind == 'view' else 'tidewater') %}
  {% set definition = none if kind == 'view' else adapter.view_definition(other) %}
  {% set exists = load_cached_relation(other) if kind == 'view' else definition %}
  {% if not exists or adapter.is_mentioned(other.include(database=kind == 'view'), model.get('compiled_code') or '') or adapter.is_mentioned(this, definition or '') %}
    {{ return('') }}
  {% endif %}
  {% for node in graph.nodes.values() | list + graph.sources.values() | list if adapter.is_mentioned(other, node.relation_name or '') %}
    {{ return('') }}
  {% endfor %}
  {% set other_kind = 'table' if kind == 'view' else 'view' %}
  {% do exceptions.raise_compiler_error(
    "The " ~ kind ~ " " ~ this ~ " would not replace the " ~ other_kind ~ " " ~ other ~ ", whose readers would keep its old rows. Drop that "
    ~ other_kind ~ ", or declare it as a source") %}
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
