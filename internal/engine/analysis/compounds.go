package analysis

import (
	"slices"
	"strings"
	"sync"
)

// englishCompounds lists, for a first word, the second words with which it is written both joined and apart.
const englishCompounds = `add:on air:drop,play,port anti:virus,spam,malware any:one,where,time,more auto:complete,correct,fill,pay,play,renew,reply,save
back:up,end,log,order,space,slash,light,door band:width bar:code black:list,out block:list,chain allow:list deny:list blue:tooth,screen book:mark,keeping
boot:up,loader break:down,point,out broad:band call:back,out card:holder carry:over cash:back,flow,out cell:phone change:log,over charge:back chat:bot,room
check:in,out,up,box,list,mark,point,sum clean:up clip:board close:out code:base copy:right count:down cut:off,over dash:board data:base,set,center,centre,store,source,sheet,type
date:time dead:line,lock desk:top down:load,time,grade,stream drop:down,off,out e:mail,book,commerce,ticket,sign,wallet ear:bud,phone end:point,user fail:over fall:back
feed:back file:name,system,type,path,share finger:print fire:wall firm:ware first:name flash:drive follow:up frame:work front:end gate:way gift:card hand:off,over,book,set,shake
hang:up hard:ware,drive,disk,code hash:tag head:set,phone,count,line health:care,check help:desk,line home:page,screen host:name hot:fix,key,spot,line hyper:link in:box
java:script key:board,word,chain,pad,store,card,stroke kick:off knowledge:base land:line lap:top last:name lay:out life:cycle,time live:chat,stream local:host lock:out,down,screen
log:in,on,out,off,file look:up mac:book,os mail:box,server mark:up,down meta:data mock:up mother:board multi:factor,user name:space,server news:letter note:book,pad
off:line,board,site on:line,board,call,site opt:in,out out:box,going over:due,charge,time,write,ride,load,heat,flow pass:word,code,key,phrase pay:check,out,roll,slip,wall,load
phone:book pick:up,list place:holder play:back,list,book plug:in pop:up post:code pre:paid,order,view print:out pull:down push:back read:only,me real:time ring:tone road:map
roll:back,out,over,up run:time,book sand:box screen:shot,saver,share,cast scroll:bar set:up short:cut shut:down side:bar sign:in,on,out,up,off site:map slide:show slow:down
smart:phone,card,watch snap:shot soft:ware,phone speed:up spell:check spread:sheet stack:trace stand:by,up,alone start:up sub:domain,folder,net,task switch:over task:bar
text:box thumb:nail time:out,stamp,zone,line,sheet,frame tool:bar,tip,kit,box top:up touch:screen,pad track:pad trade:in,off trouble:shoot turn:around
up:date,grade,load,time,stream user:name,id voice:mail,over wake:up walk:through wall:paper water:mark web:site,page,cam,hook,mail,server,socket,shop,form,app
week:end,day white:list,board,space wi:fi wild:card wish:list work:around,flow,space,station,load,sheet,book,group,day write:off,up zip:code`

var listEnglishCompounds = sync.OnceValue(func() (sets [][]string) {
	for entry := range strings.FieldsSeq(englishCompounds) {
		first, seconds, _ := strings.Cut(entry, ":")
		for second := range strings.SplitSeq(seconds, ",") {
			sets = append(sets, []string{first + second, first + " " + second})
		}
	}
	return sets
})

// ListCompounds returns the synonyms that s itself has. The caller must not modify them.
func (s *Scheme) ListCompounds() [][]string {
	if slices.Contains(s.Analyzer.Filters, filterEnglishCompounds) {
		return listEnglishCompounds()
	}
	return nil
}
