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

{# A write that must not happen twice has a `request`. #}
{% macro tidewater_begin(request=none) %}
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
  {% do tidewater_refuse_leftover('view' if config.get('materialized') == 'view' else 'table') %}
  {# They may delete rows that the write then replaces, so they never follow it. #}
  {% if not request or request.is_new %}
    {{ tidewater_run_hooks(pre_hooks) }}
  {% endif %}
{% endmacro %}

{# Runs the statement that its caller gives, which is not even planned if an earlier run has written it. #}
{% macro tidewater_write(request, replaces_partitions=false) %}
  {% if not request %}
    {% set code = caller() %}
    {% call statement('main') %} {{ code }} {% endcall %}
  {% elif request.is_written %}
    {% do store_raw_result('main', 'ALREADY WRITTEN', none, none) %}
  {% else %}
    {% set code = caller() %}
    {% do write(code) %}
    {% do adapter.send_request(request, code, replaces_partitions) %}
    {% do store_raw_result('main', 'OK', none, none) %}
  {% endif %}
{% endmacro %}

{% macro tidewater_end(kind, request=none) %}
  {{ tidewater_persist_docs(kind) }}
  {{ tidewater_run_hooks(post_hooks, is_after=true) }}
  {% if request %}
    {% do adapter.finish_request(request) %}
  {% endif %}
  {{ return({'relations': [this.incorporate(type=kind)]}) }}
{% endmacro %}

{# Returns the model's relation. One that a killed run has left as a backup first gets its name back. #}
{% macro tidewater_existing() %}
  {% set backup = load_cached_relation(make_backup_relation(this, 'table')) %}
  {% if backup and not load_cached_relation(this) %}
    {% do adapter.rename_relation(backup, this.incorporate(type=backup.type)) %}
    {# The model's SQL was compiled while `is_incremental()` was false. #}
    {% if config.get('materialized') == 'incremental' and backup.is_table and not should_full_refresh() %}
      {% do exceptions.raise_compiler_error("Restored " ~ this ~ " from a killed run's backup. Run dbt again") %}
    {% endif %}
  {% endif %}
  {{ return(load_cached_relation(this)) }}
{% endmacro %}

{# Unless it `replaces`, it fails at a table that dbt's listing lacks, which may have another run's rows. #}
{% macro tidewater_build(kind, query, replaces, request=none) %}
  {% set existing, target = load_cached_relation(this), this.incorporate(type=kind) %}
  {% set changes_kind = existing and existing.type != kind and not (request and request.is_written) %}
  {% if changes_kind %}
    {% set target, backup = make_intermediate_relation(target), make_backup_relation(target, existing.type) %}
    {% do drop_relation_if_exists(load_cached_relation(target)) %}
    {% do drop_relation_if_exists(load_cached_relation(backup)) %}
  {% endif %}
  {% call tidewater_write(request) %}
    {% if kind == 'view' %} {{ create_view_as(target, query) }}
    {% elif replaces %} {{ create_table_as(false, target, query) }}
    {% else %} CREATE TABLE {{ target }} {{ tidewater_table_clauses(target) }} AS {{ query }}
    {% endif %}
  {% endcall %}
  {% if changes_kind %}
    {% do adapter.swap_relation(existing, target, backup) %}
  {% endif %}
{% endmacro %}

{% macro tidewater_replace(kind) %}
  {% set existing = tidewater_existing() %}
  {# A model cannot name its table before that exists, but its retry may. #}
  {% set may_read_itself = not existing or not existing.is_table or adapter.is_mentioned(this, sql) %}
  {% set request = adapter.resume_request(model.unique_id, this) if kind == 'table' and may_read_itself else none %}
  {{ tidewater_begin(request) }}
  {{ tidewater_build(kind, sql, true, request) }}
  {{ return(tidewater_end(kind, request)) }}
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
  {% set count = adapter.publish_seed(this, rows, model['config']) %}
  {% set code = 'CREATE' if should_full_refresh() else 'INSERT' %}
  {% do store_raw_result('main', code ~ ' ' ~ count, code, count) %}
  {{ return(tidewater_end('table')) }}
{% endmaterialization %}

{% materialization materialized_view, adapter='tidewater' %}
  {% do exceptions.raise_compiler_error("Tidewater does not support materialized views") %}
{% endmaterialization %}
