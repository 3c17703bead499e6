//! What a statement says settles some doubts about a text file, and the others fail only the statements that they affect.

use std::fs;

use crate::common::{Cluster, Outcome};

const INVALID: i32 = 2;

fn query(cluster: &Cluster, (name, content): (&str, &str), sql: &str) -> Outcome {
    let path = cluster.path(name);
    fs::write(&path, content).unwrap();
    cluster.run(&["run", "--format", "csv", "--table", &format!("t={path}"), sql])
}

#[test]
fn a_statement_fails_only_for_the_doubts_that_it_leaves_open() {
    let cluster = Cluster::start(1);
    let words = ("words.csv", "city,n\nOslo,red\nBergen,blue\n");
    let bad_cell = ("bad.csv", "depot,kg\nOslo,9\nOslo,#REF!\nBergen,25\n");
    let commas = ("commas.csv", "depot;kg\nOslo;1.234,5\n");
    let holiday = ("holiday.csv", "depot,kg\n");
    let tags =
        ("tags.json", "{\"tags\":[1],\"to\":{\"n\":1}}\n{\"tags\":[ 1 ],\"to\":{\"n\":2}}\n{\"tags\":{}}\n");
    let times = ("times.csv", "n,seen\n1,2027-01-01 10:00:00+01:00\n2,2027-01-01 23:30:00\n");
    let ids = ("ids.json", "{\"id\":\"123\"}\n{\"id\":\"45\"}\n");
    let long = ("long.csv", "n,id\n1,9400111899223344556607\n2,9400111899223344556608\n");
    let days = ("days.csv", "n;day;kg\n1;31.01.2027;1,5\n2;01.02.2027;2\n");
    let local_cell = ("local.csv", "n;kg\n1;1.200\n2;950\n3;#REF!\n");
    let cases = ("cases.json", "{\"city\":\"Oslo\",\"n\":1}\n{\"City\":\"Oslo\",\"N\":2}\n");
    let versions = ("versions.csv", "n,v\n1,1.1\n2,1.10\n");
    let nested = (
        "nested.json",
        r#"{"to":{"g":"9","on":"1/31/2027"},"fees":["9","100"],"items":[{"sku":"a","price":"1.5"}]}"#,
    );
    let exact = "1234567890123456.78";
    let beside_empty = format!("SELECT {exact} - coalesce(sum(kg), 0) FROM t");
    for (file, sql, rows) in [
        (holiday, &*beside_empty, &*format!("{exact}\n")),
        (days, "SELECT day, strptime(day, '%d.%m.%Y')::DATE FROM t WHERE n = 1", "2027-01-31,2027-01-31\n"),
        (
            days,
            "SELECT concat(count(day), ' ', round(sum(kg), 1), ' ', max(year(day))) FROM t",
            "2 3.5 2027\n",
        ),
        (versions, "SELECT sum(v) FROM t", "2.2\n"),
        (versions, "SELECT max(split_part(v, '.', 2)) FROM t", "10\n"),
        (nested, "SELECT s.g + 1, s.on FROM (SELECT \"to\" AS s FROM t)", "10,2027-01-31\n"),
        (nested, "SELECT max(fee::INT) FROM t, UNNEST(fees) AS u(fee)", "100\n"),
        (days, "SELECT strptime(day, '%d.%m.%Y')::DATE FROM t ORDER BY day", "2027-01-31\n2027-02-01\n"),
        (
            commas,
            "SELECT kg, replace(kg, ',', '') FROM t UNION ALL SELECT 1.5, 'x' ORDER BY 1",
            "1.5,x\n1234.5,1.2345\n",
        ),
        (nested, "SELECT item.sku FROM t, UNNEST(items) AS u(item)", "a\n"),
        (cases, "SELECT city, sum(n) FROM t GROUP BY city", "Oslo,3\n"),
        (ids, "SELECT count(*) FROM t JOIN (VALUES ('0123')) v(s) ON id = CAST(s AS BIGINT)", "1\n"),
        (long, "SELECT n FROM t WHERE id = 9400111899223344556608", "2\n"),
        (days, "SELECT max(strptime(day, '%d.%m.%Y'))::DATE, sum(kg) FROM t", "2027-02-01,3.5\n"),
        (bad_cell, "SELECT max(r) FROM (SELECT row_number() OVER (ORDER BY depot) AS r FROM t)", "3\n"),
        (bad_cell, "WITH u AS (SELECT kg AS w FROM t) SELECT sum(TRY_CAST(w AS INT)) FROM u", "34\n"),
        (holiday, "SELECT kg FROM t UNION ALL SELECT 9400111899223344556607", "9400111899223344556607\n"),
        (commas, "SELECT split_part(b, ',', 2) FROM (SELECT a AS b FROM (SELECT kg AS a FROM t))", "5\n"),
        (ids, "SELECT count(*) FROM t WHERE id = '123'", "1\n"),
        (words, "SELECT count(City) FROM t", "2\n"),
        (words, "SELECT count(*) FROM t JOIN t AS u USING (city)", "2\n"),
        (bad_cell, "SELECT count(*) FROM t", "3\n"),
        (bad_cell, "SELECT max(depot) FROM (SELECT * FROM t)", "Oslo\n"),
        (bad_cell, "SELECT sum(TRY_CAST(kg AS INT)) FROM t", "34\n"),
        (commas, "SELECT sum(replace(replace(kg, '.', ''), ',', '.')::DOUBLE) FROM t", "1234.5\n"),
        (holiday, "SELECT upper(depot), sum(kg), avg(kg) FROM t WHERE depot LIKE 'O%' GROUP BY 1", ""),
        (holiday, "SELECT count(*), sum(kg) FROM t WHERE kg > 1.5", "0,\n"),
        (tags, "SELECT tags FROM t WHERE \"to\".n = 2", "[ 1 ]\n"),
        (tags, "SELECT count(*) FROM t WHERE CAST(tags AS VARCHAR) LIKE '[1%'", "1\n"),
        (times, "SET TIME ZONE 'Europe/Oslo'; SELECT max(CAST(seen AS DATE)) FROM t", "2027-01-01\n"),
    ] {
        assert_eq!(query(&cluster, file, sql).succeeded().stdout.split_once('\n').unwrap().1, rows, "{sql}");
    }
    for (file, sql, message) in [
        (long, "SELECT s = greatest(id, id) FROM t, (VALUES ('1')) v(s)", "types=id:VARCHAR"),
        (
            ids,
            "SELECT s = first_value(id) OVER (ORDER BY s) FROM t, (VALUES ('0123')) v(s)",
            "types=id:VARCHAR",
        ),
        (long, "SELECT array_contains(list(id), min(s)) FROM t, (VALUES ('1')) v(s)", "types=id:VARCHAR"),
        (ids, "SELECT array_contains([id], s) FROM t, (VALUES ('0123')) v(s)", "types=id:VARCHAR"),
        (ids, "SELECT array_position([s], id) FROM t, (VALUES ('0123')) v(s)", "types=id:VARCHAR"),
        (days, "SELECT left(max(day), 2) FROM t", "uses it as text"),
        (days, "SELECT left(lag(day) OVER (ORDER BY n), 2) FROM t", "uses it as text"),
        (days, "SELECT left(first(day ORDER BY n), 2) FROM t", "uses it as text"),
        (days, "SELECT left(mode(day), 2) FROM t", "uses it as text"),
        (days, "SELECT left(d, 2) FROM t, UNNEST([day]) AS u(d)", "uses it as text"),
        (days, "SELECT transform([day], d -> left(d, 2)) FROM t", "uses it as text"),
        (days, "SELECT strptime(day, '%d.%m.%Y') FROM t GROUP BY day", "types=day:VARCHAR"),
        (nested, "SELECT max(fee) FROM t, UNNEST(fees) AS u(fee)", "types=fees.element:"),
        (versions, "SELECT v FROM t GROUP BY v", "types=v:VARCHAR"),
        (
            nested,
            "SELECT max(item.price) FROM t, UNNEST(items) AS u(item)",
            "types=items.element.price:VARCHAR, or else state its type",
        ),
        (ids, "SELECT count(*) FROM t JOIN (VALUES ('0123')) v(s) ON id = trim(s)", "types=id:VARCHAR"),
        (long, "SELECT n FROM t WHERE id = '9400111899223344556608'", "types=id:VARCHAR"),
        (long, "SELECT s NOT IN (SELECT id FROM t) FROM (VALUES ('1')) v(s)", "types=id:VARCHAR"),
        (long, "SELECT s FROM (VALUES ('1')) v(s) EXCEPT SELECT id FROM t", "types=id:VARCHAR"),
        (long, "SELECT s FROM (VALUES ('1')) v(s) UNION ALL SELECT id FROM t", "types=id:VARCHAR"),
        (days, "SELECT n FROM t WHERE endswith(day, '2027')", "uses it as text"),
        (days, "SELECT day || '' FROM t", "uses it as text"),
        (days, "SELECT lpad(d, 3, ' ') FROM (SELECT day AS d FROM t GROUP BY day)", "uses it as text"),
        (local_cell, "SELECT sum(TRY_CAST(kg AS DOUBLE)) FROM t", "#REF!"),
        (bad_cell, "SELECT count(*) FROM (SELECT kg FROM t INTERSECT SELECT '9')", "#REF!"),
        (bad_cell, "SELECT count(*) FROM (SELECT kg FROM t INTERSECT ALL SELECT '9')", "#REF!"),
        (bad_cell, "SELECT '9' IN (SELECT kg FROM t)", "#REF!"),
        (bad_cell, "SELECT '9' > ALL (SELECT kg FROM t)", "#REF!"),
        (bad_cell, "SELECT count(*) FROM t JOIN t AS u USING (kg)", "#REF!"),
        (bad_cell, "SELECT count(*) FROM t WHERE EXISTS (SELECT 1 WHERE kg > '3')", "#REF!"),
        (ids, "SELECT count(*) FROM t WHERE id = '0123'", "types=id:VARCHAR"),
        (ids, "SELECT count(*) FROM (SELECT id AS k FROM t) WHERE k IN ('45', '0123')", "types=id:VARCHAR"),
        (words, "SELECT count(*) AS n FROM t ORDER BY n", "header=true"),
        (words, "SELECT * FROM t", "header=true"),
        (words, "SELECT count(n) FROM t AS u(m, n)", "header=true"),
        (words, "SELECT column0 FROM t", "header=false"),
        (bad_cell, "SELECT max(kg) FROM t", "#REF!"),
        (bad_cell, "SELECT sum(kg) FROM t", "#REF!"),
        (bad_cell, "SELECT TRY_CAST(kg AS INT) FROM t ORDER BY kg", "#REF!"),
        (commas, "SELECT sum(kg) FROM t WHERE kg LIKE '%,5'", "uses it as text"),
        (commas, "SELECT split_part(kg::VARCHAR, ',', 2) FROM t", "uses it as text"),
        (commas, "SELECT split_part(lower((kg)), ',', 2) FROM t", "uses it as text"),
        (commas, "SELECT right(b, 2) FROM (SELECT a AS b FROM (SELECT kg AS a FROM t))", "uses it as text"),
        (tags, "SELECT count(DISTINCT tags) FROM t", "JSON arrays"),
        (tags, "SELECT DISTINCT * FROM t", "JSON arrays"),
        (tags, "SELECT tags, count(*) FROM t GROUP BY 1", "JSON arrays"),
        (tags, "SELECT tags FROM t UNION SELECT tags FROM t", "JSON arrays"),
    ] {
        query(&cluster, file, sql).ended_with(INVALID, message);
    }
    cluster.run(&["table", "put", "t", &cluster.path(words.0)]).ended_with(INVALID, "header=true");
    cluster.run(&["table", "put", "t", &cluster.path(bad_cell.0)]).ended_with(INVALID, "#REF!");
    cluster.run(&["table", "put", "t", &cluster.path(tags.0)]).succeeded();
}
