-- A view keeps its rows when the fields of stored rows change places, however it takes them.
CREATE TABLE orders AS SELECT id, total, items, IF(total IS NOT NULL, map(ARRAY[total], ARRAY[total])) pairs, ROW(total, 0) unnamed, ROW(total AS total, 0 AS spare) sealed
FROM (VALUES
    (1, ROW(10 AS price, 1 AS "Cost"), ARRAY[ROW(10 AS price, 1 AS cost), NULL]),
    (2, ROW(1 AS price, 10 AS "Cost"), ARRAY[ROW(30 AS price, 3 AS cost)]),
    (3, NULL, NULL)) v(id, total, items);
> changed: 3
CREATE VIEW unnested AS WITH s AS (SELECT id, filter(items, i -> i.price > 0) kept FROM orders) SELECT id, p, c FROM s CROSS JOIN UNNEST(kept) u(p, c);
CREATE VIEW starred AS SELECT id, element_at(items, 1).* AS (p, c) FROM orders;
CREATE VIEW compared AS SELECT id FROM (SELECT id, total AS t FROM (TABLE orders)) WHERE t = (10, 1);
CREATE VIEW by_place AS SELECT id, CAST(total AS ROW(p integer, c integer)).p p, total[2] c, map_keys(pairs)[1][1] key_p, map_values(pairs)[1][1] value_p,
    unnamed[1][1] inner_p, sealed.total[1] sealed_p FROM orders;
CREATE VIEW sorted AS SELECT id FROM (SELECT id, total FROM orders WHERE id < 3 ORDER BY total LIMIT 1);
CREATE VIEW united AS SELECT r[1] p FROM (SELECT ROW(0, 0) r UNION ALL SELECT total FROM orders WHERE id = 1);
CREATE VIEW passed AS SELECT id, total[1] p FROM TABLE(exclude_columns(TABLE(orders), DESCRIPTOR(items)));
CREATE VIEW whole AS SELECT id, total, items FROM orders;
CREATE VIEW by_name AS SELECT id, total.price, items[1].price first, cardinality(items) n, total IS NULL lacking FROM (SELECT id, total, items FROM orders);
CREATE OR REPLACE TABLE orders AS SELECT id, total, items, IF(total IS NOT NULL, map(ARRAY[total], ARRAY[total])) pairs, ROW(total, 0) unnamed, ROW(total AS total) sealed
FROM (SELECT id, IF(total IS NOT NULL, ROW(7 AS tax, total.cost AS cost, total.price AS price)) total,
    transform(items, i -> IF(i IS NOT NULL, ROW(i.cost AS cost, i.price AS price))) items FROM orders);
> changed: 3
TABLE unnested ORDER BY id;
> id | p | c
> 1 | 10 | 1
> 2 | 30 | 3
TABLE starred ORDER BY id;
> id | P | C
> 1 | 10 | 1
> 2 | 30 | 3
> 3 | NULL | NULL
TABLE compared;
> id
> 1
TABLE by_place ORDER BY id;
> id | p | c | key_p | value_p | inner_p | sealed_p
> 1 | 10 | 1 | 10 | 10 | 10 | 10
> 2 | 1 | 10 | 1 | 1 | 1 | 1
> 3 | NULL | NULL | NULL | NULL | NULL | NULL
TABLE sorted;
> id
> 2
TABLE united ORDER BY p;
> p
> 0
> 10
TABLE passed ORDER BY id;
> id | p
> 1 | 10
> 2 | 1
> 3 | NULL
TABLE whole ORDER BY id;
> id | total | items
> 1 | {PRICE=10, Cost=1} | [{PRICE=10, COST=1}, NULL]
> 2 | {PRICE=1, Cost=10} | [{PRICE=30, COST=3}]
> 3 | NULL | NULL

-- It does without a field that it never sees, and is stale without another.
CREATE OR REPLACE TABLE orders AS SELECT id, IF(total IS NOT NULL, ROW(total.price AS price)) total, transform(items, i -> ROW(i.price AS price)) items FROM orders;
> changed: 3
TABLE by_name ORDER BY id;
> id | price | first | n | lacking
> 1 | 10 | 10 | 2 | false
> 2 | 1 | 30 | 1 | false
> 3 | NULL | NULL | NULL | true
TABLE compared;
> ERROR: line 1:1: View 'weft.answers_views_of_fields.compared' is stale: Column reference 'weft.answers_views_of_fields.orders.total.cost' is invalid; replace the view

-- The same holds in the query that picks a table function's rows, whose table stays open to new columns.
CREATE TABLE sales AS SELECT * FROM (VALUES (1, 0, ROW(10 AS price, 1 AS cost)), (2, 0, ROW(1 AS price, 10 AS cost))) v(id, spare, total);
> changed: 2
CREATE VIEW picked AS SELECT id FROM TABLE(exclude_columns(TABLE(SELECT * FROM sales WHERE total = (10, 1)), DESCRIPTOR(spare)));
CREATE VIEW picked_first AS SELECT id FROM TABLE(exclude_columns(TABLE(SELECT * FROM sales ORDER BY total LIMIT 1) s, DESCRIPTOR(spare)));
CREATE VIEW picked_within AS SELECT id, total[1] p FROM TABLE(exclude_columns(
    TABLE(SELECT * FROM sales s WHERE (SELECT total[1] FROM (SELECT s.total)) > 5 AND s.total.cost = 1), DESCRIPTOR(spare)));
CREATE VIEW picked_by_star AS SELECT id FROM TABLE(exclude_columns(TABLE(SELECT * FROM sales s WHERE (SELECT total[1] FROM (SELECT s.*)) > 5), DESCRIPTOR(spare)));
CREATE OR REPLACE TABLE sales AS SELECT id, spare, ROW(total.cost AS cost, total.price AS price) total FROM sales;
> changed: 2
TABLE picked;
> id
> 1
TABLE picked_by_star;
> id
> 1
TABLE picked_first;
> id
> 2
TABLE picked_within;
> id | p
> 1 | 10
