-- Equal objects are equal, in whatever order their keys came.
CREATE TABLE texts AS SELECT '[{"b": [{"z": "😀", "y": 1e2}], "a": 1.50}]' AS text;
> changed: 1
SELECT json_extract(text, '$[0]') = parsed AS extracted, json_array_get(text, 0) = parsed AS first, json_array_get(text, -1) = parsed AS last,
    CAST(json_parse(text) AS array(json))[1] = parsed AS element
FROM texts, (VALUES JSON '{"a": 1.50, "b": [{"y": 1e2, "z": "😀"}]}') x(parsed);
> extracted | first | last | element
> true | true | true | true
SELECT CAST(CAST(ROW(1, ARRAY[ROW(2, 3), NULL]) AS row(b integer, a array(row(z integer, y integer)))) AS json) AS of_a_row;
> of_a_row
> {"a":[{"y":3,"z":2},null],"b":1}
SELECT count(DISTINCT json_extract(text, '$')) AS kinds FROM (VALUES '{"a": 1, "b": 2}', '{"b": 2, "a": 1}') x(text);
> kinds
> 1

-- No member is lost, what is cut short is NULL, and a part stays equal to what it was made of.
SELECT CAST(ROW(2, 1) AS json) AS unnamed, json_extract('{"b": 2, "a": 3, "b": 1}', '$') AS twice, json_extract('[{"b": 1, "a":', '$[0]') AS cut,
    json_extract(CAST(ARRAY[1e10] AS json), '$[0]') = CAST(1e10 AS json) AS of_a_double;
> unnamed | twice | cut | of_a_double
> {"":2,"":1} | {"a":3,"b":2,"b":1} | NULL | true
SELECT json_array_get('[1, null]', -1) AS at_null, json_array_get('[1, null]', -2) AS first, json_array_get('[1, null]', -3) AS before,
    json_array_get('{"0": 1}', 0) AS of_an_object, json_array_get('["[a"]', 0) AS string;
> at_null | first | before | of_an_object | string
> NULL | 1 | NULL | NULL | [a

-- An object that is longer than any buffer is sorted too.
SELECT json_extract(text, '$') = json_parse(text) AS equal
FROM (SELECT '{' || array_join(transform(sequence(5000, 1), n -> format('"%d": {"é": %d, "a": []}', n, n)), ', ') || '}' AS text);
> equal
> true

-- A fraction keeps all its digits.
CREATE TABLE fractions AS SELECT '[1.234567890123456789012]' AS text;
> changed: 1
SELECT json_value(text, 'lax $[0]' RETURNING decimal(22, 21)) AS value, json_query(text, 'lax $') AS query, json_extract(text, '$[0]') AS extracted
FROM fractions;
> value | query | extracted
> 1.234567890123456789012 | [1.234567890123456789012] | 1.234567890123456789012
SELECT CAST(json_parse(text) AS array(varchar))[1] AS as_text, CAST(CAST(json_parse(text) AS variant) AS json) AS by_a_variant, cell
FROM fractions, JSON_TABLE(text, 'lax $[*]' COLUMNS (cell decimal(22, 21) PATH 'lax $'));
> as_text | by_a_variant | cell
> 1.234567890123456789012 | [1.234567890123456789012] | 1.234567890123456789012
SELECT text, TRY_CAST(json_parse(text) AS bigint) AS big, TRY_CAST(json_parse(text) AS tinyint) AS tiny, json_value(text, 'lax $' RETURNING bigint) AS value
FROM (VALUES '0.49999999999999999999', '1.2345678901234567e18', '1.5', '1e999999999', '9007199254740993.0', '9223372036854775807.5') x(text) ORDER BY text;
> text | big | tiny | value
> 0.49999999999999999999 | 0 | 0 | 0
> 1.2345678901234567e18 | 1234567890123456700 | NULL | 1234567890123456700
> 1.5 | 2 | 2 | 2
> 1e999999999 | NULL | NULL | NULL
> 9007199254740993.0 | 9007199254740993 | NULL | 9007199254740993
> 9223372036854775807.5 | NULL | NULL | NULL

-- A path compares such numbers with all others.
SELECT json_query('[0.1, 0.10000000000000000001, 1, 123456789012345678901]', 'lax $[*]?(@ > $[0])' WITH ARRAY WRAPPER) AS greater,
    json_value('123456789012345678901', 'lax $') AS whole, json_value('1.500000000000000000001', 'lax $ * 2') AS doubled, json_value('[1', 'lax $') AS cut;
> greater | whole | doubled | cut
> [0.10000000000000000001,1,123456789012345678901] | 123456789012345678901 | 3.000000000000000000002 | NULL
SELECT json_exists('9007199254740992.0', 'lax $?(@ == 9007199254740993)') AS neighbours, json_exists('0.1', 'lax $?(@ * 3 == 0.3)') AS tenths,
    json_exists('1e400', 'lax $?(@ < $x)' PASSING infinity() AS "x") AS finite, json_exists('1.5', 'lax $?(@ == $x)' PASSING nan() AS "x") AS nan,
    json_exists('1.5', 'lax $?((@ == "a") is unknown)') AS text;
> neighbours | tenths | finite | nan | text
> false | true | true | false | true

-- A number is spelled as json_parse spells it. In the text of json_query, a fraction also remains one.
SELECT text, json_parse(text) AS parsed, json_extract(text, '$') AS extracted, CAST(json_parse('[' || text || ']') AS array(json))[1] AS element,
    json_query(text, 'lax $') AS query, json_value(json_query(text, 'lax $'), 'lax $ / 2') AS half
FROM (VALUES '-0.0', '1.0E-5', '1.0E10', '1.50', '1.5e1', '1e99999') x(text) ORDER BY text;
> text | parsed | extracted | element | query | half
> -0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0E0
> 1.0E-5 | 0.000010 | 0.000010 | 0.000010 | 0.000010 | 5.0E-6
> 1.0E10 | 1.0E+10 | 1.0E+10 | 1.0E+10 | 1.0E+10 | 5.0E9
> 1.50 | 1.50 | 1.50 | 1.50 | 1.50 | 7.5E-1
> 1.5e1 | 15 | 15 | 15 | 1.5E1 | 7.5E0
> 1e99999 | 1E+99999 | 1E+99999 | 1E+99999 | 1E+99999 | NULL

-- A path computes exactly, unless it is asked for doubles. Only a result that does not end is rounded.
SELECT json_value('[0.1, 0.2]', 'lax $[0] + $[1]') AS sum, json_value('1.1', 'lax ($ * 100).ceiling()' RETURNING bigint) AS cents,
    json_value('1.0', 'lax ($ / 3 * 3).floor()' RETURNING bigint) AS thirds, json_value('1.0', 'lax $ / -3') AS third,
    json_value('-5.5', 'lax $ % 2') AS rest, json_value('0.1', 'lax $.double() * 3') AS rounded;
> sum | cents | thirds | third | rest | rounded
> 3.0E-1 | 110 | 1 | -0.3333333333333333333333333333333333333333 | -1.5E0 | 3.0000000000000004E-1
SELECT json_query(text, 'lax -$' WITH ARRAY WRAPPER) AS negated, json_query(text, 'lax $.abs()' WITH ARRAY WRAPPER) AS absolute,
    json_query(text, 'lax $.ceiling()' WITH ARRAY WRAPPER) AS ceiling, json_value(text, 'lax ($[1] - 1e0).type()') AS type,
    json_value(text, 'lax $[1] - 1e0') AS less
FROM (VALUES '[-0.99999999999999999999, 123456789012345678901]') x(text);
> negated | absolute | ceiling | type | less
> [0.99999999999999999999,-123456789012345678901.0] | [0.99999999999999999999,123456789012345678901.0] | [0.0,123456789012345678901.0] | number | 1.234567890123456789E+20
SELECT json_value('[[1.5]]', 'lax $[0] * 2') AS unwrapped, json_value('[[1.5]]', 'strict $[0] * 2') AS strictly, json_value('[1.5, 2]', 'lax $ + 1') AS several,
    json_value('1.0', 'lax $ / 0') AS by_zero, json_value('7', 'lax $ / 2') AS of_whole_numbers;
> unwrapped | strictly | several | by_zero | of_whole_numbers
> 3.0E0 | NULL | NULL | Infinity | 3
SELECT json_value('1e999999999', 'lax $ + 1' ERROR ON ERROR);
> ERROR: path evaluation failed: a number needs more than 2000 digits; use double() to round it

-- A view can hold the wildcard of a list.
CREATE VIEW all_elements AS SELECT j.list[*] AS elements FROM (VALUES JSON '{"list": [1, 2]}') t(j);
SELECT * FROM all_elements;
> elements
> [1,2]

SELECT json_array_contains(JSON '{}', nan()) AS no_array, json_array_contains(JSON '[0.0]', nan()) AS absent,
    CAST(CAST(JSON 'null' AS variant) AS map(varchar, integer)) AS no_map, CAST(CAST(JSON 'null' AS variant) AS row(a integer)) AS no_row;
> no_array | absent | no_map | no_row
> NULL | false | NULL | NULL
