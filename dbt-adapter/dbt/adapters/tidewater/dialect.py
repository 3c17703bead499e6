"""Spells names, strings and types. The adapter's SQL surrounds a model's own, so it must be in the profile's dialect."""

from dataclasses import dataclass

import pyarrow as pa

SECOND_DIGITS = {"s": 0, "ms": 3, "us": 6, "ns": 9}
PLAIN_TYPES = {
    pa.bool_(): "BOOLEAN",
    pa.int8(): "TINYINT",
    pa.int16(): "SMALLINT",
    pa.int32(): "INT",
    pa.int64(): "BIGINT",
    pa.uint8(): "TINYINT UNSIGNED",
    pa.uint16(): "SMALLINT UNSIGNED",
    pa.uint32(): "INT UNSIGNED",
    pa.uint64(): "BIGINT UNSIGNED",
    pa.float32(): "FLOAT",
    pa.float64(): "DOUBLE",
    pa.string(): "STRING",
    pa.binary(): "BINARY",
    pa.date32(): "DATE",
    pa.time64("us"): "TIME",
}


@dataclass(frozen=True)
class Dialect:
    name: str

    @property
    def is_spark(self) -> bool:
        return self.name == "spark"

    def quote(self, identifier: str) -> str:
        mark = "`" if self.is_spark else '"'
        return mark + identifier.replace(mark, mark * 2) + mark

    def literal(self, text: str) -> str:
        if self.is_spark:
            # Variables are substituted inside strings too.
            return "'" + text.replace("\\", "\\\\").replace("'", "\\'").replace("${", "\\u0024{") + "'"
        return "'" + text.replace("'", "''") + "'"

    def type_name(self, data_type: pa.DataType) -> str | None:
        """Unlike the text of DESCRIBE, this means exactly that type. Some types of files have no name in SQL."""
        if pa.types.is_decimal(data_type):
            return f"DECIMAL({data_type.precision}, {data_type.scale})"
        if pa.types.is_timestamp(data_type):
            digits = "" if data_type.unit == "us" else f"({SECOND_DIGITS[data_type.unit]})"
            return ("TIMESTAMPTZ" if data_type.tz else "TIMESTAMP_NTZ") + digits
        if not pa.types.is_nested(data_type):
            return PLAIN_TYPES.get(data_type)
        parts = [(field.name, self.type_name(field.type)) for field in parts_of(data_type)]
        if not all(name for _, name in parts):
            return None
        if pa.types.is_struct(data_type):
            return f"STRUCT<{', '.join(f'{self.quote(field)}: {name}' for field, name in parts)}>"
        return f"{'MAP' if pa.types.is_map(data_type) else 'ARRAY'}<{', '.join(str(name) for _, name in parts)}>"


def parts_of(nested: pa.DataType) -> list[pa.Field]:
    if pa.types.is_map(nested):
        return [nested.key_field, nested.item_field]
    return [nested.field(position) for position in range(nested.num_fields)]


def has_nanoseconds(data_type: pa.DataType) -> bool:
    return getattr(data_type, "unit", None) == "ns" or any(has_nanoseconds(part.type) for part in parts_of(data_type))


DEFAULT_DIALECT = Dialect("tidewater")
