package io.lanecast;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Function;

/**
 * An object of an answer. It has every field of {@code docs/openapi.json} by name, also those that a later cluster
 * adds. A {@code get} method throws {@link NoSuchElementException} for a field that is absent or null.
 */
public class Row {
    static final ObjectMapper MAPPER = new ObjectMapper();

    private final JsonNode json;

    Row(JsonNode json) {
        this.json = json;
    }

    public final Optional<String> findText(String field) {
        return json.hasNonNull(field) ? Optional.of(json.get(field).asText()) : Optional.empty();
    }

    public final String getText(String field) {
        return findText(field).orElseThrow(() -> new NoSuchElementException("no field " + field + " in " + json));
    }

    /** Returns a signed integer, or the 64 bits of an unsigned one. */
    public final long getLong(String field) {
        String text = getText(field);
        return text.startsWith("-") ? Long.parseLong(text) : Long.parseUnsignedLong(text);
    }

    public final OptionalLong findLong(String field) {
        return json.hasNonNull(field) ? OptionalLong.of(getLong(field)) : OptionalLong.empty();
    }

    public final Optional<Instant> findTime(String field) {
        return findText(field).map(Instant::parse);
    }

    /** Returns the bytes of an ID or a memo, whose text is hexadecimal if they are not UTF-8. */
    public final byte[] getBytes(String field) {
        String text = getText(field);
        return json.hasNonNull(field + "_encoding")
                ? HexFormat.of().parseHex(text) : text.getBytes(StandardCharsets.UTF_8);
    }

    /** Returns the objects of an array, or none if the field is absent. */
    public final List<Row> getRows(String field) {
        return convertRows(field, Row::new);
    }

    final <T> List<T> convertRows(String field, Function<JsonNode, T> constructor) {
        List<T> rows = new ArrayList<>(json.path(field).size());
        json.path(field).forEach(element -> rows.add(constructor.apply(element)));
        return rows;
    }

    @Override
    public final String toString() {
        return json.toString();
    }
}
