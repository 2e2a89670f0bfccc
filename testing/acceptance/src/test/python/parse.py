"""Parses each argument as Superset and Ibis do, and prints the statement that they would send."""

import sys

import sqlglot

for query in sys.argv[1:]:
    tree = sqlglot.parse_one(query, dialect="trino")
    # A statement that sqlglot does not understand may be kept as plain text, in a Command.
    assert not tree.find(sqlglot.exp.Command), query
    print(tree.sql(dialect="trino", normalize_functions="lower"))
