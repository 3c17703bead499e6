"""Which of a project's settings the adapter follows, and the one that it adds."""

import re
from collections.abc import Mapping
from typing import Any

from dbt.artifacts.resources import ModelConfig, SeedConfig, SnapshotConfig
from dbt_common.exceptions import DbtRuntimeError

from .dialect import Dialect

# dbt's macros read these, although its classes do not declare them.
MERGE_SETTINGS = {"merge_update_columns", "merge_exclude_columns"}
LAKE_SETTINGS = {"file_format", "partition_by", "tblproperties"}
COLUMN_NAME = re.compile(r'\w+|"[^"]+"|`[^`]+`')


def ignored(config: Mapping[str, Any], is_for_lake: bool) -> list[str]:
    """Returns the settings of a model or a seed that nothing would read, such as those of other adapters."""
    known = {*ModelConfig().to_dict(), *SeedConfig().to_dict(), *MERGE_SETTINGS, *(LAKE_SETTINGS if is_for_lake else ())}
    if config.get("materialized") == "snapshot":
        known |= {*SnapshotConfig().to_dict(), "updated_at", "hard_deletes", "invalidate_hard_deletes"}
    if config.get("incremental_strategy") == "insert_overwrite":
        known.add("partition_by")
    return sorted(name for name, value in config.items() if value and name not in known)


def table_clauses(config: Mapping[str, Any], dialect: Dialect) -> str:
    """The clauses of CREATE TABLE for a model in a lake."""
    def text(value: object) -> str:
        return dialect.literal(str(value).lower() if isinstance(value, bool) else str(value))

    properties = ", ".join(f"{text(key)} = {text(value)}" for key, value in (config.get("tblproperties") or {}).items())
    clauses = {"USING {}": config.get("file_format"), "PARTITIONED BY ({})": _partition_by(config), "TBLPROPERTIES ({})": properties}
    return " ".join(clause.format(value) for clause, value in clauses.items() if value)


def overwritten_columns(config: Mapping[str, Any]) -> list[str]:
    """The columns by whose values `insert_overwrite` replaces rows, as the model spells them."""
    partition_by = _partition_by(config)
    if COLUMN_NAME.sub("", partition_by).strip(", \n"):
        raise DbtRuntimeError(f"insert_overwrite needs plain columns in partition_by, and not {partition_by}. Give the model such a column, or use merge")
    return COLUMN_NAME.findall(partition_by)


def _partition_by(config: Mapping[str, Any]) -> str:
    columns = config.get("partition_by") or []
    return columns if isinstance(columns, str) else ", ".join(columns)


def prefer_adapter_macros(dispatch: list[dict[str, Any]], project: str, package: str) -> None:
    """Lets the adapter's macros override a package's defaults. They are in the namespace `dbt`, which dbt would not search."""
    entry = next((entry for entry in dispatch if entry["macro_namespace"] == package), None)
    if entry is None:
        dispatch.append(entry := {"macro_namespace": package, "search_order": [project, package]})
    order = entry["search_order"]
    if package in order and "dbt" not in order[: order.index(package)]:
        order.insert(order.index(package), "dbt")
