package io.ltq.engine.rdf;

import java.util.Iterator;
import org.apache.jena.datatypes.BaseDatatype;
import org.apache.jena.datatypes.RDFDatatype;
import org.apache.jena.datatypes.TypeMapper;
import org.apache.jena.sys.JenaSystem;
import org.jspecify.annotations.Nullable;

/**
 * Jena's global datatype registry, except that looking up an unknown datatype does not register it. Jena's parsers
 * look up every datatype they meet and accept no other registry, so a pod could otherwise fill the heap for good.
 */
final class BoundedTypeMapper extends TypeMapper {
    private final TypeMapper delegate;

    private BoundedTypeMapper(TypeMapper delegate) {
        this.delegate = delegate;
    }

    static void installGlobally() {
        JenaSystem.init();
        TypeMapper.setInstance(new BoundedTypeMapper(TypeMapper.getInstance()));
    }

    @Override
    public @Nullable RDFDatatype getSafeTypeByName(@Nullable String iri) {
        RDFDatatype registered = delegate.getTypeByName(iri);
        return registered != null || iri == null ? registered : new BaseDatatype(iri);
    }

    @Override
    public RDFDatatype getTypeByName(String iri) {
        return delegate.getTypeByName(iri);
    }

    @Override
    public RDFDatatype getTypeByValue(Object value) {
        return delegate.getTypeByValue(value);
    }

    @Override
    public RDFDatatype getTypeByClass(Class<?> javaClass) {
        return delegate.getTypeByClass(javaClass);
    }

    @Override
    public Iterator<RDFDatatype> listTypes() {
        return delegate.listTypes();
    }

    @Override
    public void registerDatatype(RDFDatatype datatype) {
        delegate.registerDatatype(datatype);
    }

    @Override
    public void unregisterDatatype(RDFDatatype datatype) {
        delegate.unregisterDatatype(datatype);
    }
}
