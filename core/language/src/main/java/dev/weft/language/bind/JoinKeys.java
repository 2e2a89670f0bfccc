package dev.weft.language.bind;

import dev.weft.language.syntax.TextPosition;
import dev.weft.language.template.ShapeCheck;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;

/**
 * The block indices of one SELECT, grouped by union-find into classes of those that its joins make equal.
 *
 * <p>A query's value is independent of block shape if every class is accounted for: it positions the result's blocks,
 * or a product or reduction runs along it and an aggregate finishes the job. Any other class must have just one row or
 * column. That one rule gives broadcasting, and refuses the rest.
 */
final class JoinKeys {
    private final List<String> names = new ArrayList<>();
    private final List<Integer> leaders = new ArrayList<>();
    private final List<ShapeCheck> checks = new ArrayList<>();
    private final Set<Integer> singles = new HashSet<>();

    int add(String name) {
        names.add(name);
        leaders.add(leaders.size());
        return leaders.size() - 1;
    }

    void join(TextPosition position, int left, int right) {
        checks.add(new ShapeCheck.Same(position, left, right));
        int kept = Math.min(classOf(left), classOf(right));
        int gone = Math.max(classOf(left), classOf(right));
        leaders.replaceAll(leader -> leader == gone ? kept : leader);
    }

    int classOf(int key) {
        return leaders.get(key);
    }

    SortedSet<Integer> classesOf(Collection<Integer> keys) {
        SortedSet<Integer> classes = new TreeSet<>();
        keys.forEach(key -> classes.add(classOf(key)));
        return classes;
    }

    SortedSet<Integer> classes() {
        return new TreeSet<>(leaders);
    }

    /** @param otherwise what to tell the user if one of the keys is not single */
    void requireSingle(TextPosition position, Collection<Integer> keys, String otherwise) {
        for (int key : classesOf(keys)) {
            if (singles.add(key)) {
                checks.add(new ShapeCheck.Single(position, key, otherwise));
            }
        }
    }

    void requireOneWide(TextPosition position, Set<Integer> classes) {
        if (classes.size() > 1) {
            checks.add(new ShapeCheck.OneWide(position, List.copyOf(new TreeSet<>(classes))));
        }
    }

    List<String> names() {
        return List.copyOf(names);
    }

    List<ShapeCheck> checks() {
        return List.copyOf(checks);
    }
}
