package dev.baton.core.leg;
import java.util.*; import java.lang.reflect.*;
public final class Pf {
  public static final int B=Integer.getInteger("x.pf",16), MODE=Integer.getInteger("x.mode",7);
  public static final sun.misc.Unsafe U; static { try { var f=sun.misc.Unsafe.class.getDeclaredField("theUnsafe"); f.setAccessible(true); U=(sun.misc.Unsafe)f.get(null);} catch(Exception e){throw new Error(e);} }
  static final Set<String> OK=Set.of("Replica","Ledger","Log","Feeds","Feed","Follower","Relay","Election","Leadership","Quorum","Handoff","PartitionId","PartitionState","DataContent","History","ProducerTable","TermHistory","Ballot","Watchers","DataService","Scales","MinInSync","ProducerAdmission","Retention","OutOfOrderBatches","Served");
  public long sum; public final Replica[] batch=new Replica[64]; public final long[] ids=new long[64];
  static final ClassValue<long[]> OFF=new ClassValue<>(){ protected long[] computeValue(Class<?> c){ return Arrays.stream(c.getDeclaredFields()).filter(f->!Modifier.isStatic(f.getModifiers())&&!f.getType().isPrimitive()).mapToLong(f->{try{return U.objectFieldOffset(f);}catch(UnsupportedOperationException e){return -1;}}).filter(x->x>0).toArray(); }};
  static Object get(Object o,String n){ try{ return U.getObject(o,U.objectFieldOffset(o.getClass().getDeclaredField(n)));}catch(Exception e){throw new Error(e);} }
  static Object[] collect(Replica r){ var l=new ArrayList<Object>(); var st=r.state(); if(!r.id().isData()) return new Object[0];
    Collections.addAll(l,r.ledger(),r.id(),r.ledger().log(),get(r.ledger().log(),"ring"),st,st.route(),st.route().getLeg(),get(st,"terms"),st.ballot(),st.content(),st.data().records(),st.data().producers(),get(st.data().producers(),"rows"),r.feeds(),get(r.feeds(),"feeds"),get(r.ledger(),"id"));
    Object ap=get(st.data().records(),"appender"); if(ap!=null) l.add(ap);
    var t=r.leadership();
    if(t==null) Collections.addAll(l,r.follower(),get(r.follower(),"relay"),get(get(r.follower(),"relay"),"charges"),r.election());
    else { Collections.addAll(l,t,get(t,"quorum"),get(get(t,"quorum"),"named"),get(t,"handoff"),get(t,"proposals"),get(get(t,"proposals"),"elements"),get(t,"barriers"),get(get(r.feeds(),"feeds"),"elementData")); l.addAll((List<?>)get(r.feeds(),"feeds")); l.addAll(r.extra); if(get(r,"watchers")!=null) l.add(get(r,"watchers")); }
    return l.toArray(); }
  public void warm(int n, boolean folds){ long s=0; var b=batch;
    for(int i=0;i<n;i++) s+=b[i].ws.length;
    for(int i=0;i<n;i++){ Replica r=b[i]; if(--r.stale<0){ r.ws=collect(r); r.stale=r.ws.length==0||r.state().index()<100?50:3000; } Object[] w=r.ws; for(int j=0;j<w.length;j++) s+=U.getByte(w[j],8L)+U.getByte(w[j],64L); }
    if((MODE&2)!=0){
    for(int i=0;i<n;i++){ Replica r=b[i]; if(r.ws.length==0) continue; Ledger g=r.ledger(); if(folds&&g.commitIndex()<g.log().lastIndex()){ s+=r.pool().touch(g.log().handle(g.commitIndex()+1))+r.state().data().records().touch(0); ids[i]=g.log().lastProducer; } s+=r.state().data().producers().touch(ids[i]); }
    for(int i=0;i<n;i++){ Replica r=b[i]; if(r.ws.length==0) continue; s+=r.state().data().producers().touchRow(ids[i]); if(folds) s+=r.state().data().records().touch(1); }
    for(int i=0;i<n;i++){ Replica r=b[i]; if(r.ws.length!=0&&folds) s+=r.state().data().records().touch(2); }
    }
    sum+=s; }
}
