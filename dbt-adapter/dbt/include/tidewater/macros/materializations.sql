{# Each statement is atomic, so a model needs no table on the side. #}

{% macro tidewater__create_table_as(temporary, relation, sql) %}
  CREATE OR REPLACE TABLE {{ relation }} AS {{ sql }}
{% endmacro %}

{% macro tidewater__create_view_as(relation, sql) %}
  CREATE OR REPLACE VIEW {{ relation }} AS {{ sql }}
{% endmacro %}

{# dbt's own macro sends COMMIT before a hook that is outside the transaction. #}
{% macro tidewater_run_hooks(hooks) %}
  {% for hook in hooks %}
    {{ run_hooks([{'sql': hook.sql, 'transaction': true}]) }}
  {% endfor %}
{% endmacro %}

{% macro tidewater_build(kind, build) %}
  {% for option in ['grants', 'incremental_predicates', 'sql_header'] if config.get(option) %}
    {% do exceptions.raise_compiler_error("Tidewater does not support " ~ option) %}
  {% endfor %}
  {% if config.get('contract').enforced %}
    {% do exceptions.raise_compiler_error("Tidewater does not support contracts") %}
  {% endif %}
  {% set existing = load_cached_relation(this) %}
  {{ tidewater_run_hooks(pre_hooks) }}
  {% if existing and existing.type != kind %}
    {% do adapter.drop_relation(existing) %}
  {% endif %}
  {% call statement('main') %} {{ build }} {% endcall %}
  {{ tidewater_run_hooks(post_hooks) }}
  {{ return({'relations': [this.incorporate(type=kind)]}) }}
{% endmacro %}

{% materialization table, adapter='tidewater' %}
  {{ return(tidewater_build('table', create_table_as(false, this, sql))) }}
{% endmaterialization %}

{% materialization view, adapter='tidewater' %}
  {{ return(tidewater_build('view', create_view_as(this, sql))) }}
{% endmaterialization %}

{% materialization incremental, adapter='tidewater' %}
  {% set existing, key = load_cached_relation(this), config.get('unique_key') %}
  {% set strategy = config.get('incremental_strategy') or 'merge' %}
  {% if strategy not in ['append', 'merge'] or config.get('on_schema_change') not in [none, 'ignore'] %}
    {% do exceptions.raise_compiler_error("Tidewater supports the strategies append and merge, without on_schema_change") %}
  {% endif %}
  {% if not existing or not existing.is_table or should_full_refresh() %}
    {{ return(tidewater_build('table', create_table_as(false, this, sql))) }}
  {% endif %}
  {% set columns = adapter.get_columns_in_relation(this) %}
  {% set names, source = get_quoted_csv(columns | map(attribute='name')), "(" ~ sql ~ "\n)" %}
  {% if key and strategy == 'merge' %}
    {{ return(tidewater_build('table', get_merge_sql(this, source, key, columns))) }}
  {% endif %}
  {{ return(tidewater_build('table', "INSERT INTO " ~ this ~ " (" ~ names ~ ") SELECT " ~ names ~ " FROM " ~ source)) }}
{% endmaterialization %}

{% materialization snapshot, adapter='tidewater' %}
  {% do exceptions.raise_compiler_error("Tidewater does not support snapshots") %}
{% endmaterialization %}
