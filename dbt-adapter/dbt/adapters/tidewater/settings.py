"""Which of a project's settings the adapter follows, and the one that it adds."""

from collections.abc import Mapping
from typing import Any

from dbt.artifacts.resources import ModelConfig, SeedConfig

# dbt's macros read these, although its classes do not declare them.
MERGE_SETTINGS = {"merge_update_columns", "merge_exclude_columns"}


def ignored(config: Mapping[str, Any]) -> list[str]:
    """Returns the settings of a model or a seed that nothing would read, such as those of other adapters."""
    known = {*ModelConfig().to_dict(), *SeedConfig().to_dict(), *MERGE_SETTINGS}
    return sorted(name for name, value in config.items() if value and name not in known)


def prefer_adapter_macros(dispatch: list[dict[str, Any]], project: str, package: str) -> None:
    """Lets the adapter's macros override a package's defaults. They are in the namespace `dbt`, which dbt would not search."""
    entry = next((entry for entry in dispatch if entry["macro_namespace"] == package), None)
    if entry is None:
        dispatch.append(entry := {"macro_namespace": package, "search_order": [project, package]})
    order = entry["search_order"]
    if package in order and "dbt" not in order[: order.index(package)]:
        order.insert(order.index(package), "dbt")
