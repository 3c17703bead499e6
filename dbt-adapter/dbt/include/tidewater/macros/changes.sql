{# Snapshots, and changes to the columns of a table that keeps its rows. #}

{% macro tidewater_columns_of(query) %}
  {{ return(sql_convert_columns_in_relation(run_query("DESCRIBE SELECT * FROM (" ~ query ~ "\n)"))) }}
{% endmacro %}

{# Gives the model's table these columns, in one commit. A lake table that only gains some is not rewritten. #}
{% macro tidewater_set_columns(old, new) %}
  {% set types, added, items = {}, [], [] %}
  {% for column in old %} {% do types.update({column.name | lower: column.dtype}) %} {% endfor %}
  {% set unchanged = [] %}
  {% for column in new %}
    {% set name, stored = adapter.quote(column.name), types.get(column.name | lower) %}
    {% do (unchanged if stored == column.dtype else [] if stored else added).append(name ~ " " ~ column.dtype) %}
    {% do items.append(name if stored == column.dtype else "CAST(" ~ (name if stored else "NULL") ~ " AS " ~ column.dtype ~ ") AS " ~ name) %}
  {% endfor %}
  {% set only_adds = unchanged | length == old | length %}
  {% if only_adds and added and adapter.has_path(this) %}
    {% do run_query("ALTER TABLE " ~ this ~ " ADD COLUMNS (" ~ added | join(', ') ~ ")") %}
  {% elif added or not only_adds %}
    {% do run_query(create_table_as(false, this, "SELECT " ~ items | join(', ') ~ " FROM " ~ this)) %}
  {% endif %}
{% endmacro %}

{# Applies `on_schema_change`, and returns the columns that get the model's values. #}
{% macro tidewater_follow_model(policy) %}
  {% set stored = adapter.get_columns_in_relation(this) %}
  {% if policy == 'ignore' %}
    {{ return(stored) }}
  {% endif %}
  {% set given = adapter.as_stored(this, tidewater_columns_of(sql), stored) %}
  {% set added, removed, retyped = diff_columns(given, stored), diff_columns(stored, given), diff_column_data_types(given, stored) %}
  {% if policy == 'fail' and (added or removed or retyped) %}
    {% do exceptions.raise_compiler_error(
      "The columns of " ~ this ~ " differ from the model's, and on_schema_change is 'fail'. New: " ~ added | map(attribute='name') | list
      ~ ", missing: " ~ removed | map(attribute='name') | list ~ ", of another type: " ~ retyped | map(attribute='column_name') | list) %}
  {% elif policy == 'append_new_columns' %}
    {% do tidewater_set_columns(stored, stored + added) %}
    {{ return(diff_columns(stored, removed) + added) }}
  {% elif policy == 'sync_all_columns' %}
    {% do adapter.check_retyping(this, "(" ~ sql ~ "\n)", retyped | map(attribute='column_name') | list) %}
    {% do tidewater_set_columns(stored, given) %}
  {% endif %}
  {{ return(given) }}
{% endmacro %}

{# dbt's own goes through a temporary table, which would not outlast its statement. A MERGE computes its source once. #}
{% materialization snapshot, adapter='tidewater' %}
  {% set existing = load_cached_relation(this) %}
  {% if existing and not existing.is_table %}
    {% do exceptions.relation_wrong_type(existing, 'table') %}
  {% endif %}
  {{ tidewater_begin() }}
  {% set strategy = strategy_dispatch(config.get('strategy'))(model, "snapshotted_data", "source_data", model['config'], existing is not none) %}
  {% if existing %}
    {% set names = config.get('snapshot_table_column_names') or get_snapshot_table_column_names() %}
    {% do adapter.assert_valid_snapshot_target_given_strategy(existing, names, strategy) %}
    {% set changes, stored, given = snapshot_staging_table(strategy, sql, existing), adapter.get_columns_in_relation(existing), [] %}
    {% for column in tidewater_columns_of(changes) if not modules.re.fullmatch('dbt_(change_type|unique_key(_[0-9]+)?)', column.name | lower) %}
      {% do given.append(column) %}
    {% endfor %}
    {% do tidewater_set_columns(stored, stored + diff_columns(given, stored)) %}
    {% set quoted = [] %}
    {% for column in given %} {% do quoted.append(adapter.quote(column.name)) %} {% endfor %}
    {% set source = adapter.check_increment(existing, "(" ~ changes ~ "\n)", given, others=['dbt_change_type']) %}
  {% endif %}
  {% call statement('main') %}
    {{ snapshot_merge_sql(existing, source, quoted) if existing else create_table_as(false, this, build_snapshot_table(strategy, sql)) }}
  {% endcall %}
  {{ return(tidewater_end('table')) }}
{% endmaterialization %}
