{# What differs for a model whose database is an attached catalog. #}

{# Such a catalog holds no views, so they stay in the cluster, in a schema of the same name. #}
{% macro tidewater__generate_database_name(custom_database_name=none, node=none) -%}
  {%- set database = (custom_database_name or target.database) | trim -%}
  {%- set is_view = node and (node.config.materialized == 'view' or node.config.get('store_failures_as') == 'view') -%}
  {{ 'tidewater' if is_view and database | lower in target.catalogs | map('lower') else database }}
{%- endmacro %}

{% macro tidewater_partition_by() %}
  {% set columns = config.get('partition_by') or [] %}
  {{ return(columns if columns is string else columns | join(', ')) }}
{% endmacro %}

{% macro tidewater_text(text) %}{{ return("'" ~ (text | string).replace("'", "''") ~ "'") }}{% endmacro %}

{% macro tidewater_table_clauses(relation) %}
  {% if adapter.is_in_lake(relation.database) and relation.identifier == this.identifier %}
    {% if config.get('file_format') %} USING {{ config.get('file_format') }} {% endif %}
    {% if tidewater_partition_by() %} PARTITIONED BY ({{ tidewater_partition_by() }}) {% endif %}
    {% for key, value in (config.get('tblproperties') or {}).items() %}
      {{ 'TBLPROPERTIES (' if loop.first }}{{ tidewater_text(key) }} = {{ tidewater_text(value | lower if value is boolean else value) }}{{ ')' if loop.last else ',' }}
    {% endfor %}
  {% endif %}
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
      {% do statements.append("COMMENT ON TABLE " ~ this ~ " IS " ~ tidewater_text(model.description)) %}
    {% endif %}
  {% endif %}
  {% for name, _, comment in (run_query("DESCRIBE EXTENDED " ~ this) if config.persist_column_docs() else []) %}
    {% for column in model.columns.values() if column.name | lower == name | lower and column.description and column.description != comment %}
      {% do statements.append("COMMENT ON COLUMN " ~ this ~ "." ~ adapter.quote(name) ~ " IS " ~ tidewater_text(column.description)) %}
    {% endfor %}
  {% endfor %}
  {% if statements %}
    {% do run_query(statements | join(';')) %}
  {% endif %}
{% endmacro %}
