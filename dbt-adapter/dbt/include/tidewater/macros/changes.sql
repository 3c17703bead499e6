{# Incremental models and snapshots, whose tables keep their rows. #}

{# Replaces the model's table by a query of it, which has other columns. The property keeps the rest of the table's definition. #}
{% macro tidewater_rewrite(query) %}
  CREATE OR REPLACE TABLE {{ this }} TBLPROPERTIES ('tidewater.keepDefinition' = 'true') AS {{ query }}
{% endmacro %}

{% macro tidewater_merge(increment, key) %}
  {% set columns, matches = [], [] %}
  {% for name in increment.written_names %} {% do columns.append(api.Column(name, '')) %} {% endfor %}
  {% if not increment.changes_columns %}
    {{ return(get_merge_sql(this, increment.source([key] if key is string else key), key, columns)) }}
  {% endif %}
  {% for name in ([key] if key is string else key) %}
    {% set new, old = 'DBT_INTERNAL_SOURCE.' ~ name, 'DBT_INTERNAL_DEST.' ~ name %}
    {% do matches.append('(' ~ (equals(new, old) if key is string else new ~ ' = ' ~ old) ~ ')') %}
  {% endfor %}
  {% set updated = get_merge_update_columns(config.get('merge_update_columns'), config.get('merge_exclude_columns'), columns) %}
  {{ return(tidewater_rewrite(increment.merged(matches | join(' AND '), updated))) }}
{% endmacro %}

{% materialization incremental, adapter='tidewater' %}
  {% set existing, key = tidewater_existing(), config.get('unique_key') %}
  {% set strategy = config.get('incremental_strategy') or 'merge' %}
  {% set policy = config.get('on_schema_change') or 'ignore' %}
  {% if strategy not in ['append', 'merge', 'insert_overwrite'] %}
    {% do exceptions.raise_compiler_error("Tidewater supports the strategies append, merge and insert_overwrite") %}
  {% elif policy not in ['ignore', 'fail', 'append_new_columns', 'sync_all_columns'] %}
    {% do exceptions.raise_compiler_error("on_schema_change cannot be " ~ policy) %}
  {% endif %}
  {% set partition_by = adapter.overwritten_columns(model['config']) if strategy == 'insert_overwrite' else [] %}
  {% if should_full_refresh() %}
    {{ return(tidewater_replace('table')) }}
  {% endif %}
  {% set request = adapter.resume_request(model.unique_id, this) %}
  {{ tidewater_begin(request) }}
  {% if not existing or not existing.is_table %}
    {{ tidewater_build('table', sql, false, request) }}
    {{ return(tidewater_end('table', request)) }}
  {% endif %}
  {% call tidewater_write(request, replaces_partitions=partition_by | length > 0) %}
    {% set increment = adapter.plan_increment(this, sql, policy) %}
    {% set names = increment.quoted_names | join(', ') %}
    {% if key and strategy == 'merge' %}
      {{ tidewater_merge(increment, key) }}
    {% elif increment.changes_columns %}
      {{ tidewater_rewrite(increment.overwritten(partition_by) if strategy == 'insert_overwrite' else increment.appended()) }}
    {% elif strategy == 'insert_overwrite' %}
      INSERT OVERWRITE {{ this }} {{ 'PARTITION (' ~ partition_by | join(', ') ~ ')' if partition_by }} ({{ names }})
      SELECT {{ names }} FROM {{ increment.source() }}
    {% else %}
      INSERT INTO {{ this }} ({{ names }}) SELECT {{ names }} FROM {{ increment.source() }}
    {% endif %}
  {% endcall %}
  {{ return(tidewater_end('table', request)) }}
{% endmaterialization %}

{% macro tidewater__snapshot_check_column_exists(column_name, existing_columns) %}
  {{ return(column_name | lower in existing_columns | map('lower')) }}
{% endmacro %}

{# dbt's own casts to VARCHAR, which in Spark needs a length. #}
{% macro tidewater__snapshot_hash_arguments(args) -%}
  md5({% for arg in args %} coalesce(CAST({{ arg }} AS STRING), '') {{ "|| '|' ||" if not loop.last }} {% endfor %})
{%- endmacro %}

{# The comment tells it from any `now()` of the snapshot's own query. #}
{% macro tidewater__snapshot_get_time() %}{{ return('now() /* of the snapshot */') }}{% endmacro %}

{# dbt finds the version to close by its id, a hash of the key's parts as text between bars. Keys that share that text get other ids:
   those with a bar in a part, an empty part beside a NULL, or an instant whose local time the clocks repeat. #}
{% macro tidewater_separate_keys(strategy, query) %}
  {% set keys, marks = [strategy.unique_key] if strategy.unique_key is string else strategy.unique_key, [] %}
  {% for key in keys %}
    {% set text, type = 'CAST(' ~ key ~ ' AS STRING)', adapter.type_of(key, query) or '' %}
    {% if type.startswith('TIMESTAMPTZ') %}
      {% do marks.append('if(CAST(CAST(' ~ key ~ ' AS ' ~ type.replace('TZ', '_NTZ') ~ ') AS ' ~ type ~ ') < (' ~ key ~ '), 0, NULL)') %}
    {% elif type == 'STRING' %}
      {% do marks.append('if(' ~ text ~ " = ''" ~ (' OR contains(' ~ text ~ ", '|')" if keys | length > 1 else '') ~ ', length(' ~ text ~ '), NULL)') %}
    {% endif %}
  {% endfor %}
  {% if marks %}
    {% set marked = snapshot_hash_arguments([strategy.scd_id] + marks) %}
    {% do strategy.update({'scd_id': 'if(' ~ marks | join(' IS NULL AND ') ~ ' IS NULL, ' ~ strategy.scd_id ~ ', ' ~ marked ~ ')'}) %}
  {% endif %}
{% endmacro %}

{% macro tidewater_is_current(valid_to) %}
  {% set current = config.get('dbt_valid_to_current') %}
  {{ return('(' ~ valid_to ~ ' IS NULL' ~ (' OR ' ~ equals(valid_to, current) if current else '') ~ ')') }}
{% endmacro %}

{# Returns the rows that a snapshot inserts, updates and deletes. #}
{% macro tidewater_snapshot_changes(strategy, names) %}
  {% set fitted = adapter.plan_increment(this, sql, 'append_new_columns') %}
  {% set query = 'SELECT * FROM ' ~ fitted.source(fitted.written_names) %}
  {% do tidewater_separate_keys(strategy, query) %}
  {% set changes = snapshot_staging_table(strategy, query, this) %}
  {% if strategy.hard_deletes in ['invalidate', 'new_record'] %}
    {# In a union with the time of the deletions, dates and local times would become instants. #}
    {% set changes = changes.replace(snapshot_get_time(), 'CAST(now() AS ' ~ adapter.type_of(strategy.updated_at, query) ~ ')') %}
  {% endif %}
  {# The MERGE inserts no row whose id the table has, and a row may return or change with the same `updated_at`. So the id of a version
     that has ended, or ends now, is not used again. dbt takes a row whose key has a NULL for a new one in each run, so such a row is
     left out if its version stays, whatever id that has. #}
  {% set id, time = names.dbt_scd_id, names.dbt_updated_at %}
  {% set keys = [strategy.unique_key] if strategy.unique_key is string else strategy.unique_key %}
  WITH __dbt_changes AS ({{ changes }}
  ), __dbt_ended AS (
    SELECT {{ id }} AS __dbt_id FROM {{ this }} WHERE {{ tidewater_is_current(names.dbt_valid_to) }} IS NOT TRUE
    UNION ALL SELECT {{ id }} FROM __dbt_changes WHERE dbt_change_type <> 'insert'
  ), __dbt_staying AS (
    SELECT {% for key in keys %}{{ key }} AS __dbt_key_{{ loop.index }}, {% endfor %}{{ time }} AS __dbt_time FROM {{ this }}
    WHERE ({% for key in keys %}({{ key }}) IS NULL{{ ' OR ' if not loop.last }}{% endfor %}) AND {{ id }} NOT IN (SELECT __dbt_id FROM __dbt_ended)
  )
  SELECT * EXCEPT ({{ id }}),
    if(dbt_change_type = 'insert' AND {{ id }} IN (SELECT __dbt_id FROM __dbt_ended), {{ snapshot_hash_arguments([id, 'now()']) }}, {{ id }}) AS {{ id }}
  FROM __dbt_changes LEFT ANTI JOIN __dbt_staying ON dbt_change_type = 'insert' AND ({{ time }} IS NOT DISTINCT FROM __dbt_time)
    {% for key in keys %}AND (dbt_unique_key{{ '' if strategy.unique_key is string else '_' ~ loop.index }} IS NOT DISTINCT FROM __dbt_key_{{ loop.index }}) {% endfor %}
  WHERE assert_true(dbt_change_type = 'insert' OR {{ names.dbt_valid_to }} IS NOT NULL,
    'The updated_at of a changed row is NULL, so its last version would never end. Give it a value, as with coalesce.') IS NULL
{% endmacro %}

{# dbt's own goes through a temporary table, which would not outlast its statement. A MERGE computes its source once. #}
{% materialization snapshot, adapter='tidewater' %}
  {% set existing = load_cached_relation(this) %}
  {% if existing and not existing.is_table %}
    {% do exceptions.relation_wrong_type(existing, 'table') %}
  {% endif %}
  {% set request = adapter.resume_request(model.unique_id, this) %}
  {{ tidewater_begin(request) }}
  {% set strategy = strategy_dispatch(config.get('strategy'))(model, "snapshotted_data", "source_data", model['config'], existing is not none) %}
  {% if not existing %}
    {% do tidewater_separate_keys(strategy, sql) %}
    {{ tidewater_build('table', build_snapshot_table(strategy, sql), false, request) }}
    {{ return(tidewater_end('table', request)) }}
  {% endif %}
  {% call tidewater_write(request) %}
    {% set names = config.get('snapshot_table_column_names') or get_snapshot_table_column_names() %}
    {% do adapter.assert_valid_snapshot_target_given_strategy(this, names, strategy) %}
    {% set increment = adapter.plan_increment(this, tidewater_snapshot_changes(strategy, names), 'append_new_columns', ['dbt_change_type'], 'dbt_unique_key(_[0-9]+)?') %}
    {% if increment.changes_columns %}
      {{ tidewater_rewrite(increment.merged(
        'DBT_INTERNAL_SOURCE.' ~ names.dbt_scd_id ~ ' = DBT_INTERNAL_DEST.' ~ names.dbt_scd_id,
        [names.dbt_valid_to],
        tidewater_is_current('DBT_INTERNAL_DEST.' ~ names.dbt_valid_to) ~ " AND DBT_INTERNAL_SOURCE.dbt_change_type IN ('update', 'delete')",
        "DBT_INTERNAL_SOURCE.dbt_change_type = 'insert'")) }}
    {% else %}
      {{ snapshot_merge_sql(this, increment.source(), increment.quoted_names) }}
    {% endif %}
  {% endcall %}
  {{ return(tidewater_end('table', request)) }}
{% endmaterialization %}
