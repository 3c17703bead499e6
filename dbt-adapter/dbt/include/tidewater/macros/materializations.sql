{# Each statement is atomic, so a model is built on the side only if it changes between a table and a view. #}

{% macro tidewater__create_table_as(temporary, relation, sql) %}
  CREATE OR REPLACE TABLE {{ relation }} {{ tidewater_table_clauses(relation) }} AS {{ sql }}
{% endmacro %}

{% macro tidewater__create_view_as(relation, sql) %}
  CREATE OR REPLACE VIEW {{ relation }} AS {{ sql }}
{% endmacro %}

{# dbt's own macro sends COMMIT before a hook that is outside the transaction. Such hooks run first or last. #}
{% macro tidewater_run_hooks(hooks, is_after=false) %}
  {% for hook in hooks | sort(attribute='transaction', reverse=is_after) %}
    {{ run_hooks([{'sql': hook.sql, 'transaction': true}]) }}
  {% endfor %}
{% endmacro %}

{% macro tidewater_begin() %}
  {% for option in ['grants', 'incremental_predicates', 'predicates', 'sql_header'] if config.get(option) %}
    {% do exceptions.raise_compiler_error("Tidewater does not support " ~ option) %}
  {% endfor %}
  {% if (config.persist_relation_docs() or config.persist_column_docs()) and not (adapter.is_in_lake(this.database) or adapter.is_in_lake(target.database) and config.get('materialized') == 'view') %}
    {% do exceptions.raise_compiler_error("Tidewater does not support persist_docs outside an attached catalog") %}
  {% endif %}
  {% if config.get('contract').enforced %}
    {% do exceptions.raise_compiler_error("Tidewater does not support contracts") %}
  {% endif %}
  {% do adapter.check_settings(model['config'], this.database) %}
  {{ tidewater_run_hooks(pre_hooks) }}
{% endmacro %}

{% macro tidewater_end(kind) %}
  {{ tidewater_persist_docs(kind) }}
  {{ tidewater_run_hooks(post_hooks, is_after=true) }}
  {{ return({'relations': [this.incorporate(type=kind)]}) }}
{% endmacro %}

{# Returns the model's relation. One that a killed run has left as a backup first gets its name back. #}
{% macro tidewater_existing() %}
  {% set backup = load_cached_relation(make_backup_relation(this, 'table')) %}
  {% if backup and not load_cached_relation(this) %}
    {% do run_query("ALTER " ~ backup.type ~ " " ~ backup ~ " RENAME TO " ~ this) %}
    {% do adapter.cache_renamed(backup, this.incorporate(type=backup.type)) %}
    {# The model's SQL was compiled while `is_incremental()` was false. #}
    {% if config.get('materialized') == 'incremental' and backup.is_table and not should_full_refresh() %}
      {% do exceptions.raise_compiler_error("Restored " ~ this ~ " from a killed run's backup. Run dbt again") %}
    {% endif %}
  {% endif %}
  {{ return(load_cached_relation(this)) }}
{% endmacro %}

{% macro tidewater_replace(kind) %}
  {% set existing, target = tidewater_existing(), this.incorporate(type=kind) %}
  {{ tidewater_begin() }}
  {% set changes_kind = existing and existing.type != kind %}
  {% if changes_kind %}
    {% set target, backup = make_intermediate_relation(target), make_backup_relation(target, existing.type) %}
    {% do drop_relation_if_exists(load_cached_relation(target)) %}
    {% do drop_relation_if_exists(load_cached_relation(backup)) %}
  {% endif %}
  {% call statement('main') %}
    {{ create_view_as(target, sql) if kind == 'view' else create_table_as(false, target, sql) }}
  {% endcall %}
  {% if changes_kind %}
    {% do adapter.swap_relation(existing, target, backup) %}
  {% endif %}
  {{ return(tidewater_end(kind)) }}
{% endmacro %}

{% materialization table, adapter='tidewater' %}
  {{ return(tidewater_replace('table')) }}
{% endmaterialization %}

{% materialization view, adapter='tidewater' %}
  {{ return(tidewater_replace('view')) }}
{% endmaterialization %}

{% materialization seed, adapter='tidewater' %}
  {% set existing, rows = load_cached_relation(this), adapter.read_seed(load_agate_table) %}
  {% if existing and existing.is_view %}
    {% do exceptions.raise_compiler_error("Cannot seed to " ~ this ~ ", which is a view") %}
  {% endif %}
  {% do store_result('agate_table', response='OK', agate_table=rows) %}
  {{ tidewater_begin() }}
  {% set count = adapter.publish_seed(this, rows, model['config'], tidewater_table_clauses(this)) %}
  {% set code = 'CREATE' if should_full_refresh() else 'INSERT' %}
  {% do store_raw_result('main', code ~ ' ' ~ count, code, count) %}
  {{ return(tidewater_end('table')) }}
{% endmaterialization %}

{% materialization incremental, adapter='tidewater' %}
  {% set existing, key = tidewater_existing(), config.get('unique_key') %}
  {% set strategy = config.get('incremental_strategy') or 'merge' %}
  {% set policy = config.get('on_schema_change') or 'ignore' %}
  {% if strategy not in ['append', 'merge', 'insert_overwrite'] %}
    {% do exceptions.raise_compiler_error("Tidewater supports the strategies append, merge and insert_overwrite") %}
  {% elif policy not in ['ignore', 'fail', 'append_new_columns', 'sync_all_columns'] %}
    {% do exceptions.raise_compiler_error("on_schema_change cannot be " ~ policy) %}
  {% endif %}
  {% if not existing or not existing.is_table or should_full_refresh() %}
    {{ return(tidewater_replace('table')) }}
  {% endif %}
  {{ tidewater_begin() }}
  {% set columns = tidewater_follow_model(policy) %}
  {% set names, source = get_quoted_csv(columns | map(attribute='name')), adapter.check_increment(this, "(" ~ sql ~ "\n)", columns) %}
  {% call statement('main') %}
    {% if key and strategy == 'merge' %}
      {{ get_merge_sql(this, source, key, columns) }}
    {% elif strategy == 'insert_overwrite' %}
      INSERT OVERWRITE {{ this }} {{ 'PARTITION (' ~ tidewater_partition_by() ~ ')' if tidewater_partition_by() }} ({{ names }})
      SELECT {{ names }} FROM {{ source }}
    {% else %}
      INSERT INTO {{ this }} ({{ names }}) SELECT {{ names }} FROM {{ source }}
    {% endif %}
  {% endcall %}
  {{ return(tidewater_end('table')) }}
{% endmaterialization %}

{% materialization materialized_view, adapter='tidewater' %}
  {% do exceptions.raise_compiler_error("Tidewater does not support materialized views") %}
{% endmaterialization %}
