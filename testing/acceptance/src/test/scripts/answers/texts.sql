-- Trimming other characters off a CHAR leaves the spaces before them, as it does for a VARCHAR.
SELECT '[' || rtrim(s, '*') || ']' AS right_end, '[' || trim(BOTH '*' FROM s) || ']' AS both_ends, '[' || rtrim(s, '* ') || ']' AS with_spaces
FROM (VALUES CAST('* sale *' AS char(12))) t(s);
> right_end | both_ends | with_spaces
> [* sale ] | [ sale ] | [* sale]

-- A CHAR has no spaces at its end, and its length counts characters.
SELECT reverse(CAST('  top' AS char(5))) = CAST('pot' AS char(5)) AS same, length(CHAR '😀') AS one;
> same | one
> true | 1

SELECT hamming_distance('a' || chr(0) || 'b', 'axb') AS one, hamming_distance(chr(0) || 'é', chr(0) || 'é') AS none;
> one | none
> 1 | 0
SELECT hamming_distance(chr(0), 'ab');
> ERROR: hamming_distance needs two texts of one length
SELECT length(lpad('', 1073741825, '😀'));
> ERROR: The length of the padded text is out of range
SELECT from_utf8(x'61c0', codepoint('#') - 8589934592);
> ERROR: Invalid replacement character
