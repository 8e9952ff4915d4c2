"""Threads with their own SQLite connections share the POSIX locks of their process."""

import sqlite3

from fixture import *


def insert_rows(host):
    connection = sqlite3.connect(host / "db", timeout=150)
    for _ in range(50):
        with connection:
            connection.execute("insert into claims values (randomblob(100))")
    connection.close()


connection = sqlite3.connect(H2 / "db")
connection.execute("create table claims (content)")
run_threads(insert_rows, [H0, H0, H0, H0, H1])
assert_equal([(250,)], connection.execute("select count(*) from claims").fetchall())
assert_equal([("ok",)], connection.execute("pragma integrity_check").fetchall())
assert_equal(["db"], os.listdir(H2))
